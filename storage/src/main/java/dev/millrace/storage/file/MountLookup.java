package dev.millrace.storage.file;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.nio.file.Path;
import java.util.Optional;

/** See {@link FileStorage#findUnmountedMountPoint}. */
public interface MountLookup {
  Optional<Path> findUnmountedMountPoint(StoragePath path) throws StorageException;
}
