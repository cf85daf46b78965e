package dev.millrace.storage;

/** An operator has disabled every name service of the Router's mount point that holds a path. */
public final class DisabledMountException extends StorageUnavailableException {
  public DisabledMountException(String message, Throwable cause) {
    super(message, cause);
  }
}
