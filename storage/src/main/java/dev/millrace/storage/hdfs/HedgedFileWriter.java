package dev.millrace.storage.hdfs;

import static java.util.Objects.requireNonNull;

import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageOutput;
import dev.millrace.storage.StoragePath;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a small temporary file, and starts another copy whenever the earlier ones are slow. Each
 * copy gets its own pipeline, so an unreachable DataNode delays the log by much less than a socket
 * timeout.
 */
final class HedgedFileWriter {
  private static final Logger LOG = LoggerFactory.getLogger(HedgedFileWriter.class);
  private static final long HEDGE_DELAY_MILLIS = 150;
  private static final int MIN_BYTES_PER_MILLI = 10_000;
  private static final int MAX_COPY_COUNT = 6;

  private HedgedFileWriter() {}

  /** Returns the first durable copy of {@code content} in {@code directory}. */
  static StoragePath writeTemporaryFile(Storage storage, StoragePath directory, byte[] content)
      throws StorageException {
    CompletableFuture<StoragePath> first = new CompletableFuture<>();
    long delayMillis = HEDGE_DELAY_MILLIS + content.length / MIN_BYTES_PER_MILLI;
    for (int count = 1; ; count++) {
      Thread.startVirtualThread(() -> writeCopy(storage, directory, content, first));
      try {
        return count == MAX_COPY_COUNT
            ? first.get()
            : first.get(count * delayMillis, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        LOG.debug("Copy {} of a file in {} is slow", count, directory);
      } catch (ExecutionException e) {
        throw HdfsErrors.translateException(directory, (Exception) requireNonNull(e.getCause()));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw HdfsErrors.translateException(directory, e);
      }
    }
  }

  private static void writeCopy(
      Storage storage,
      StoragePath directory,
      byte[] content,
      CompletableFuture<StoragePath> first) {
    StoragePath file = directory.resolve(".temporary-" + UUID.randomUUID());
    try (StorageOutput output = storage.createFile(file)) {
      boolean chosen = false;
      try {
        output.write(content);
        output.finish();
        chosen = first.complete(file);
      } finally {
        if (!chosen) {
          storage.deleteRecursively(file);
        }
      }
    } catch (StorageException | RuntimeException e) {
      first.completeExceptionally(e);
    }
  }
}
