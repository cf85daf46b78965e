package dev.millrace.storage;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The modification times of a listing's directories, each from before its entries were read. */
final class DirectoryVersions {
  /** Two changes within one tick of the storage's clock give a directory the same time. */
  private static final Duration CLOCK_TICK = Duration.ofMillis(20);

  /** The same, on a file system that stores whole seconds. */
  private static final Duration COARSE_CLOCK_TICK = Duration.ofSeconds(2);

  private record Version(String fileId, long modificationTimeNanos) {
    Version(FileStatus directory) {
      this(directory.fileId(), directory.modificationTimeNanos());
    }
  }

  private final Map<StoragePath, Version> versionsByPath = new HashMap<>();
  private boolean hasRecentChange;
  private @Nullable StoragePath vanishedPath;

  /** Notes a possible input that was renamed or deleted while its directory was read. */
  void addVanishedPath(StoragePath path) {
    vanishedPath = path;
  }

  Optional<StoragePath> findVanishedPath() {
    return Optional.ofNullable(vanishedPath);
  }

  /** Ignores anything but a directory. Several threads may call it at once. */
  synchronized void addStatus(FileStatus status) {
    if (status.isDirectory()
        && versionsByPath.putIfAbsent(status.path(), new Version(status)) == null) {
      Instant time = Instant.EPOCH.plusNanos(status.modificationTimeNanos());
      Duration age = Duration.between(time, Instant.now()).abs();
      hasRecentChange |=
          age.compareTo(
                  status.modificationTimeNanos() % 1_000_000_000 == 0
                      ? COARSE_CLOCK_TICK
                      : CLOCK_TICK)
              < 0;
    }
  }

  /** Returns true only if no directory has gained, lost or renamed an entry since it was added. */
  boolean areUnchanged(Storage storage) throws StorageException {
    if (hasRecentChange || versionsByPath.isEmpty()) {
      return !hasRecentChange;
    }
    var hasChange = new AtomicBoolean();
    List<StoragePath> paths = versionsByPath.keySet().stream().sorted().toList();
    ConcurrentCalls.runForEach(
        paths.getLast(),
        paths,
        path -> {
          if (!hasChange.get()
              && storage
                  .findStatus(path)
                  .map(Version::new)
                  .filter(version -> version.equals(versionsByPath.get(path)))
                  .isEmpty()) {
            hasChange.set(true);
          }
        });
    return !hasChange.get();
  }
}
