package dev.millrace.storage;

import org.jspecify.annotations.Nullable;

/** Storage is unreachable, full or failing. The operation may or may not have taken effect. */
public class StorageUnavailableException extends StorageException {
  public StorageUnavailableException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
