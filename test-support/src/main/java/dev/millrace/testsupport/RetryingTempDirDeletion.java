package dev.millrace.testsupport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirDeletionStrategy;

/**
 * Repeats the deletion of a {@code @TempDir}, because a closed server may still finish a write,
 * such as a worker's disk probe. A directory that remains undeletable fails its test.
 */
public final class RetryingTempDirDeletion implements TempDirDeletionStrategy {
  private static final int MAX_RETRY_COUNT = 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  @Override
  public DeletionResult delete(
      Path directory, AnnotatedElementContext elementContext, ExtensionContext extensionContext)
      throws IOException {
    for (int retryCount = 0; ; retryCount++) {
      DeletionResult result = Standard.INSTANCE.delete(directory, elementContext, extensionContext);
      if (Files.notExists(directory)) {
        return DeletionResult.builder(directory).build(); // Ignores files that vanished.
      }
      if (result.isSuccessful() || retryCount == MAX_RETRY_COUNT) {
        return result;
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }
}
