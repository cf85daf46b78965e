package dev.millrace.table.directory;

import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.util.Optional;

/** The coordinator's state directory, in which no output may lie. */
public record StateDirectory(FileSystem stateStorage, StoragePath root) {
  /** Reaches the canonical path {@code output} through {@code storage}. */
  public boolean containsOutput(FileSystem storage, StoragePath output) throws StorageException {
    if (output.isHdfs()) { // A NameNode has any number of names and addresses.
      return root.isHdfs() && output.startsWith(output.withPath(root.path()));
    }
    if (!root.isLocal()) {
      return false;
    }
    // A bind mount gives a directory a second canonical path. The roots of two file systems that
    // were created in the same second have one identity, but their subdirectories do not.
    Optional<String> stateIdentity = stateStorage.findIdentity(root);
    for (StoragePath path = output; !path.isRoot(); path = path.getParent()) {
      if (stateIdentity.isPresent()
          && stateIdentity.equals(storage.findIdentity(path))
          && stateStorage
              .findIdentity(root.resolve("log"))
              .equals(storage.findIdentity(path.resolve("log")))) {
        return true;
      }
    }
    return false;
  }
}
