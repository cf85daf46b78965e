package dev.millrace.storage;

/** A write failed, because the files of its own directory have filled the storage or a quota. */
public final class StorageOverflowException extends StorageUnavailableException {
  private final long directoryBytes;

  public StorageOverflowException(StorageUnavailableException cause, long directoryBytes) {
    super(String.valueOf(cause.getMessage()), cause);
    this.directoryBytes = directoryBytes;
  }

  public long getDirectoryBytes() {
    return directoryBytes;
  }
}
