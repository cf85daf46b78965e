package dev.millrace.table.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import dev.millrace.protocol.security.Digests;
import dev.millrace.storage.ConcurrentCalls;
import dev.millrace.storage.Federation;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;

/** The last observed version of each directory of one listing. Thread-safe. */
final class DirectoryVersions {
  /** Two changes within one tick of the storage's clock give a directory the same time. */
  private static final Duration HDFS_CLOCK_TICK = Duration.ofMillis(2);

  private static final Duration KERNEL_CLOCK_TICK = Duration.ofMillis(20);

  /** Applies to a file system that stores whole seconds. */
  private static final Duration COARSE_CLOCK_TICK = Duration.ofSeconds(2);

  /** The tick of an older modification time is over, even if the storage's clock is behind. */
  private static final Duration MIN_SETTLED_AGE = Duration.ofSeconds(10);

  /** From this many on, one listing of their parent gives the versions of HDFS directories. */
  private static final int MIN_SIBLING_COUNT = 64;

  /**
   * A directory's inode and times, in each name service that has it. A prefix on S3 has neither, so
   * its version is a digest of its listing.
   *
   * @param settledAtNanos the {@link System#nanoTime} from which any change alters {@code value}
   */
  record Version(StoragePath directory, String value, long settledAtNanos) {
    boolean isSettled() {
      return System.nanoTime() - settledAtNanos >= 0;
    }
  }

  private final FileSystem storage;
  private final Map<StoragePath, Version> versionsByPath = new ConcurrentHashMap<>();

  /** Guarded by this. */
  private final Map<StoragePath, Federation> federationsByRoot = new HashMap<>();

  DirectoryVersions(FileSystem storage) {
    this.storage = storage;
  }

  synchronized Federation getFederation(StoragePath path) throws StorageException {
    if (!path.isHdfs()) {
      return Federation.NONE;
    }
    StoragePath root = path.withPath("/");
    Federation federation = federationsByRoot.get(root);
    if (federation == null) {
      federation = storage.readFederation(root);
      federationsByRoot.put(root, federation);
    }
    return federation;
  }

  Version getVersion(StoragePath directory) throws StorageException {
    Version version = versionsByPath.get(directory);
    if (version != null) {
      return version;
    }
    Version observed = observeVersion(directory);
    return versionsByPath.computeIfAbsent(directory, _ -> observed);
  }

  boolean isCurrent(Version version) {
    return version.equals(versionsByPath.get(version.directory()));
  }

  /**
   * Returns the version of a prefix that has {@code entries}, and spares {@link #getVersion} a
   * call.
   */
  Version addListing(StoragePath prefix, List<FileStatus> entries) {
    Version listed = digestListing(prefix, entries);
    Version known = versionsByPath.computeIfAbsent(prefix, _ -> listed);
    return known.value().equals(listed.value()) ? known : listed;
  }

  /** Spares {@link #getVersion} a call. A Router lists a mount point with a time of its own. */
  void addStatus(FileStatus status) throws StorageException {
    if (status.isDirectory() && !status.path().isS3() && !getFederation(status.path()).isRouter()) {
      versionsByPath.putIfAbsent(status.path(), createVersion(status));
    }
  }

  /**
   * Observes {@code directories} again, and returns those that have changed.
   *
   * @param entryCounts the number of entries of the directories that were listed
   */
  Set<StoragePath> refreshVersions(
      Set<StoragePath> directories, Map<StoragePath, Integer> entryCounts) throws StorageException {
    Set<StoragePath> changed = ConcurrentHashMap.newKeySet();
    Set<StoragePath> remaining = new HashSet<>(directories);
    for (var siblings : directories.stream().collect(groupingBy(StoragePath::getParent)).values()) {
      StoragePath parent = siblings.getFirst().getParent();
      if (parent.isHdfs()
          && siblings.size() >= MIN_SIBLING_COUNT
          && entryCounts.getOrDefault(parent, Integer.MAX_VALUE) <= 2 * siblings.size()
          && !getFederation(parent).isRouter()) {
        for (FileStatus entry : listEntries(parent)) {
          if (remaining.remove(entry.path())) {
            updateVersion(createVersion(entry), changed);
          }
        }
      }
    }
    for (var paths : remaining.stream().collect(groupingBy(StoragePath::isLocal)).values()) {
      ConcurrentCalls.runForEach(
          paths.getFirst(), paths, path -> updateVersion(observeVersion(path), changed));
    }
    return changed;
  }

  /** Asks each Router again, and returns the root of one whose answer has changed. */
  synchronized Optional<StoragePath> findChangedRouter() throws StorageException {
    for (Map.Entry<StoragePath, Federation> entry : federationsByRoot.entrySet()) {
      if (entry.getValue().isRouter()
          && !entry.getValue().equals(storage.readFederation(entry.getKey()))) {
        return Optional.of(entry.getKey());
      }
    }
    return Optional.empty();
  }

  private void updateVersion(Version observed, Set<StoragePath> changed) throws StorageException {
    if (!getVersion(observed.directory()).value().equals(observed.value())) {
      versionsByPath.put(observed.directory(), observed);
      changed.add(observed.directory());
    }
  }

  private Version observeVersion(StoragePath directory) throws StorageException {
    if (directory.isS3()) {
      return digestListing(directory, storage.listDirectory(directory));
    }
    var value = new StringJoiner(", ");
    long settledAtNanos = System.nanoTime();
    for (StoragePath source : getFederation(directory).findTimeSources(directory)) {
      Optional<FileStatus> status = storage.findStatus(source);
      if (status.isEmpty()) {
        value.add("absent");
        continue;
      }
      Version version = createVersion(status.get());
      value.add(version.value());
      settledAtNanos += Math.max(0, version.settledAtNanos() - settledAtNanos);
    }
    return new Version(directory, value.toString(), settledAtNanos);
  }

  private static Version digestListing(StoragePath prefix, List<FileStatus> entries) {
    MessageDigest digest = Digests.createSha256();
    entries.forEach(entry -> digest.update((entry + "\0").getBytes(UTF_8)));
    return new Version(prefix, HexFormat.of().formatHex(digest.digest()), System.nanoTime());
  }

  /** A tool such as rsync can restore a modification time, but not this one. */
  private Optional<Instant> findChangeTime(StoragePath directory) throws StorageException {
    try {
      return directory.isLocal() ? storage.findChangeTime(directory) : Optional.empty();
    } catch (PathNotFoundException _) {
      return Optional.empty();
    }
  }

  private List<FileStatus> listEntries(StoragePath directory) throws StorageException {
    try {
      return storage.listDirectory(directory);
    } catch (PathNotFoundException _) {
      return List.of();
    }
  }

  private Version createVersion(FileStatus directory) throws StorageException {
    long timeNanos = directory.modificationTimeNanos();
    Duration localTick = timeNanos % 1_000_000_000 == 0 ? COARSE_CLOCK_TICK : KERNEL_CLOCK_TICK;
    Duration tick = directory.path().isHdfs() ? HDFS_CLOCK_TICK : localTick;
    boolean isOld =
        Instant.EPOCH.plusNanos(timeNanos).isBefore(Instant.now().minus(MIN_SETTLED_AGE));
    String value = directory.fileId() + " " + timeNanos + " " + findChangeTime(directory.path());
    return new Version(directory.path(), value, System.nanoTime() + (isOld ? 0 : tick.toNanos()));
  }
}
