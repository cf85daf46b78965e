package dev.millrace.table.directory;

import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StagingNames;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.table.PathProbe;

/** Owns {@code storage}, which must not be the log's: a connection to a NameNode holds its lock. */
public record DirectoryProbe(FileSystem storage) implements PathProbe {
  /** A staging directory must also exist and accept writes, or this process may lack its mount. */
  @Override
  public boolean isReachable(String uri) {
    try {
      boolean isWrite = uri.endsWith(WRITE_SUFFIX);
      StoragePath path =
          isWrite ? StoragePath.parse(uri).getParent().getParent() : StoragePath.parse(uri);
      boolean exists = storage.findStatus(path).isPresent();
      return !(isWrite || StagingNames.isRootName(path.getName()))
          || (exists && !storage.isOnReadOnlyMount(path));
    } catch (StorageException | RuntimeException e) {
      return !(e instanceof StorageUnavailableException);
    }
  }

  @Override
  public void close() {
    storage.close();
  }
}
