package dev.millrace.storage;

/** A path, or the parent directory of a path to be created, does not exist. */
public final class PathNotFoundException extends StorageException {
  public PathNotFoundException(StoragePath path) {
    super("No such file or directory: " + path);
  }
}
