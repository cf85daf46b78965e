package dev.millrace.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A failed storage operation, with a message that names the path. Repeating the operation can help
 * only after a {@link StorageUnavailableException}.
 */
public class StorageException extends IOException {
  public StorageException(String message) {
    super(message);
  }

  public StorageException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** Narrows an exception that a stream over {@code path} declared as an {@link IOException}. */
  public static StorageException wrap(StoragePath path, IOException cause) {
    return cause instanceof StorageException narrowed
        ? narrowed
        : new StorageUnavailableException(
            "Cannot access " + path + ": " + IoErrors.getReason(cause), cause);
  }
}
