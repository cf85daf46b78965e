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
 * copy gets its own pipeline, so an unreachable DataNode costs much less than a socket timeout.
 * Slowness is relative to the previous file, so that busy DataNodes do not get more copies.
 */
final class HedgedFileWriter {
  private static final Logger LOG = LoggerFactory.getLogger(HedgedFileWriter.class);
  private static final long MIN_HEDGE_DELAY_MILLIS = 150;
  private static final long MAX_HEDGE_DELAY_MILLIS = 5_000;
  private static final int MIN_BYTES_PER_MILLI = 10_000;
  private static final int MAX_COPY_COUNT = 6;

  private final Storage storage;
  private volatile long lastCopyMillis;

  HedgedFileWriter(Storage storage) {
    this.storage = storage;
  }

  /** Returns the first durable copy of {@code content} in {@code directory}. */
  StoragePath writeTemporaryFile(StoragePath directory, byte[] content) throws StorageException {
    CompletableFuture<StoragePath> first = new CompletableFuture<>();
    long delayMillis =
        Math.clamp(2 * lastCopyMillis, MIN_HEDGE_DELAY_MILLIS, MAX_HEDGE_DELAY_MILLIS)
            + content.length / MIN_BYTES_PER_MILLI;
    for (int count = 1; ; count++) {
      Thread.startVirtualThread(() -> writeCopy(directory, content, first));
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

  private void writeCopy(
      StoragePath directory, byte[] content, CompletableFuture<StoragePath> first) {
    StoragePath file = directory.resolve(".temporary-" + UUID.randomUUID());
    long startNanos = System.nanoTime();
    try (StorageOutput output = storage.createFile(file)) {
      output.write(content);
      output.finish();
      if (first.complete(file)) {
        lastCopyMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        return;
      }
    } catch (StorageException | RuntimeException e) {
      first.completeExceptionally(e);
    }
    try {
      storage.deleteRecursively(file);
    } catch (StorageException e) {
      LOG.debug("{} remains until its directory is deleted", file, e);
    }
  }
}
