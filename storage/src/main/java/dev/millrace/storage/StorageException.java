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
}
