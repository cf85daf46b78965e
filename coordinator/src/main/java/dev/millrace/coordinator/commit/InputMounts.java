package dev.millrace.coordinator.commit;

import dev.millrace.storage.InputManifest;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.file.LocalMounts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Tells input files whose file system is not mounted from deleted ones. */
final class InputMounts {
  /** A step that fails if an input file is absent. */
  interface InputReader<T> {
    T readInput() throws StorageException;
  }

  private InputMounts() {}

  /** Returns the mount points that hold the directories of the local files. */
  static List<String> listMountPoints(Storage storage, InputManifest manifest)
      throws StorageException {
    List<StoragePath> directories = new ArrayList<>();
    for (StoragePath directory :
        manifest.files().stream()
            .map(file -> file.path().getParent())
            .filter(StoragePath::isLocal)
            .distinct()
            .toList()) {
      directories.add(storage.resolveCanonicalPath(directory));
    }
    return findMountPoints(directories);
  }

  /** Runs {@code reader}, and turns its failure into an outage while a mount point is bare. */
  static <T> T runIfMounted(Storage storage, List<String> mountPoints, InputReader<T> reader)
      throws StorageException {
    try {
      return reader.readInput();
    } catch (StorageException e) {
      if (e instanceof StorageUnavailableException || mountPoints.isEmpty()) {
        throw e;
      }
      for (String mountPoint : mountPoints) {
        if (isBare(storage, StoragePath.parse(mountPoint))) {
          throw new StorageUnavailableException(
              "The coordinator lacks the input's mount at %s. If that file system is lost, cancel the job"
                  .formatted(mountPoint),
              e);
        }
      }
      return reader.readInput(); // The mount may have returned since the failure.
    }
  }

  /**
   * A directory with entries is not bare, because this machine may hold the files without a mount.
   */
  private static boolean isBare(Storage storage, StoragePath mountPoint) throws StorageException {
    return !findMountPoints(List.of(mountPoint)).contains(mountPoint.path())
        && (!storage.exists(mountPoint) || storage.listDirectory(mountPoint).isEmpty());
  }

  private static List<String> findMountPoints(List<StoragePath> paths) throws StorageException {
    try {
      return paths.isEmpty()
          ? List.of()
          : LocalMounts.findMountPoints(paths.stream().map(path -> Path.of(path.path())).toList());
    } catch (IOException e) {
      throw StorageException.wrap(paths.getFirst(), e);
    }
  }
}
