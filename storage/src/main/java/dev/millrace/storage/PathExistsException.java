package dev.millrace.storage;

/** A path to be created already exists. */
public final class PathExistsException extends StorageException {
  public PathExistsException(StoragePath path) {
    super("Path already exists: " + path);
  }
}
