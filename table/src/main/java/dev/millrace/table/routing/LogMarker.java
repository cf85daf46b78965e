package dev.millrace.table.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.protocol.security.PrivateFiles;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.storage.file.MountLookup;
import dev.millrace.storage.log.directory.DirectoryLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A local file which records that a {@code file:} state directory has had a log. Without it, the
 * mount point of an unmounted volume looks like the state directory of a new cluster.
 */
public final class LogMarker {
  private static final Logger LOG = LoggerFactory.getLogger(LogMarker.class);
  private static final Duration TEMPORARY_MARKER_LIFETIME = Duration.ofDays(3_650);

  private final StoragePath stateDirectory;
  private final Path keyDirectory;

  /** The marker's possible paths, in order of preference. */
  private final List<Path> files;

  LogMarker(StoragePath stateDirectory, ClusterKeys keys) {
    this(stateDirectory, keys, listDefaultDirectories(keys));
  }

  /** The marker goes into the first of {@code directories} that is writable. */
  LogMarker(StoragePath stateDirectory, ClusterKeys keys, List<Path> directories) {
    this.stateDirectory = stateDirectory;
    keyDirectory = keys.getDirectory();
    // Another cluster has another name, and another user cannot predict it.
    String name =
        ".used-millrace-log-"
            + HexFormat.of().formatHex(keys.deriveKey("log marker " + stateDirectory), 0, 16);
    files = directories.stream().map(directory -> directory.resolve(name)).toList();
  }

  /** Fails if a coordinator would wait for the log of a {@code file:} state directory to return. */
  public static void requireLogUnlessNew(StoragePath stateDirectory, ClusterKeys keys)
      throws StorageException {
    if (stateDirectory.isLocal()
        && !new DirectoryLogStore(new FileStorage(), stateDirectory.resolve("log")).hasLog()) {
      new LogMarker(stateDirectory, keys).requireNewStateDirectory();
    }
  }

  /** Returns systemd's {@code StateDirectory=}, the key directory and {@code /var/tmp}. */
  private static List<Path> listDefaultDirectories(ClusterKeys keys) {
    return Stream.concat(
            Stream.ofNullable(System.getenv("STATE_DIRECTORY"))
                .map(paths -> Path.of(paths.split(":", 2)[0])),
            Stream.of(keys.getDirectory(), Path.of("/var/tmp")))
        .toList();
  }

  /** Fails if the state directory, which has no log now, may have one on an unmounted volume. */
  void requireNewStateDirectory() throws StorageException {
    requireNewStateDirectory(new FileStorage()::findUnmountedMountPoint);
  }

  void requireNewStateDirectory(MountLookup mounts) throws StorageException {
    if (!stateDirectory.isLocal()) {
      return;
    }
    Optional<Path> mountPoint = mounts.findUnmountedMountPoint(stateDirectory);
    // If the keys are below it too, the mount point serves as an ordinary directory.
    if (mountPoint.isPresent()
        && !mountPoint.equals(mounts.findUnmountedMountPoint(StoragePath.of(keyDirectory)))) {
      throw new StorageUnavailableException(
          "%s has no log, and %s is in /etc/fstab but is not mounted"
              .formatted(stateDirectory, mountPoint.get()),
          null);
    }
    Optional<Path> marker = files.stream().filter(Files::exists).findFirst();
    if (marker.isPresent()) {
      throw new StorageUnavailableException(
          "%s has no log, but had one. Mount its file system or restore it. To start with an empty log instead, delete %s"
              .formatted(stateDirectory, marker.get()),
          null);
    }
  }

  /** Records that the state directory has a log. */
  void writeIfAbsent() {
    if (!stateDirectory.isLocal()) {
      return;
    }
    if (files.stream().noneMatch(Files::exists)) {
      writeFile();
    }
    // The last directory is temporary, and its cleaner spares a file whose times are recent or
    // later.
    FileTime expiry = FileTime.from(Instant.now().plus(TEMPORARY_MARKER_LIFETIME));
    try {
      Files.getFileAttributeView(files.getLast(), BasicFileAttributeView.class, NOFOLLOW_LINKS)
          .setTimes(expiry, expiry, /* createTime= */ null);
    } catch (IOException e) {
      LOG.debug("Cannot set the times of {}", files.getLast(), e);
    }
  }

  private void writeFile() {
    for (Path file : files) {
      try {
        PrivateFiles.writeFile(file, (stateDirectory + "\n").getBytes(UTF_8));
        new FileStorage().syncDirectory(StoragePath.of(file).getParent());
        return;
      } catch (IOException e) {
        LOG.debug("Cannot write {}", file, e);
      }
    }
    LOG.warn(
        "None of {} can be written, so a restart while {} is unmounted may create an empty log",
        files,
        stateDirectory);
  }
}
