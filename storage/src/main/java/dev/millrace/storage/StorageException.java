package dev.millrace.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A failed storage operation, with a message that names the path. Repeating the operation can help
 * only after a {@link StorageUnavailableException}.
 */
public class StorageException extends IOException {
  private boolean isPermissionDenied;

  public StorageException(String message) {
    super(message);
  }

  public StorageException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** Creates the error for a denied permission, which says nothing about the state of the file. */
  public static StorageException createPermissionError(String message, @Nullable Throwable cause) {
    var error = new StorageException(message, cause);
    error.isPermissionDenied = true;
    return error;
  }

  public boolean isPermissionDenied() {
    return isPermissionDenied;
  }

  /** Narrows an exception that a stream over {@code path} declared as an {@link IOException}. */
  public static StorageException wrap(StoragePath path, IOException cause) {
    return cause instanceof StorageException narrowed
        ? narrowed
        : new StorageUnavailableException(
            "Cannot access " + path + ": " + IoErrors.getReason(cause), cause);
  }
}
