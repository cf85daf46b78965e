package dev.millrace.storage.hdfs;

import static java.util.Objects.requireNonNull;

import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageOutput;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a small temporary file, and starts another copy whenever the earlier ones are slow. Each
 * copy gets its own pipeline, so an unreachable DataNode delays the log by much less than a socket
 * timeout.
 *
 * <p>The first copy may use a spare file, whose block and pipeline already exist.
 */
final class HedgedFileWriter {
  private static final Logger LOG = LoggerFactory.getLogger(HedgedFileWriter.class);
  private static final long HEDGE_DELAY_MILLIS = 150;
  private static final int MIN_BYTES_PER_MILLI = 10_000;
  private static final int MAX_COPY_COUNT = 6;

  /** Enough for the writes that follow each other faster than a file is opened. */
  private static final int SPARE_FILE_COUNT = 2;

  private static final long SPARE_LIFETIME_SECONDS = 10;

  /** A file to write. The first copy that is durable completes {@code result}. */
  private record Request(
      StoragePath directory, ByteBuffer content, CompletableFuture<StoragePath> result) {}

  private final Storage storage;
  private final Semaphore sparePermits = new Semaphore(SPARE_FILE_COUNT);

  /** The thread of each open spare file waits here. */
  private final SynchronousQueue<Request> spareHandoff = new SynchronousQueue<>(/* fair= */ true);

  HedgedFileWriter(Storage storage) {
    this.storage = storage;
  }

  /** Opens spare files in the background, for content that starts with {@code prefix}. */
  void openSpareFiles(StoragePath directory, byte[] prefix) {
    while (sparePermits.tryAcquire()) {
      Thread.startVirtualThread(() -> serveSpareFile(directory, prefix));
    }
  }

  /** Returns the first durable copy of {@code content} in {@code directory}. */
  StoragePath writeTemporaryFile(StoragePath directory, byte[] content) throws StorageException {
    CompletableFuture<StoragePath> first = new CompletableFuture<>();
    var request = new Request(directory, ByteBuffer.wrap(content), first);
    long delayMillis = HEDGE_DELAY_MILLIS + content.length / MIN_BYTES_PER_MILLI;
    for (int count = 1; ; count++) {
      if (count > 1 || !spareHandoff.offer(request)) {
        Thread.startVirtualThread(() -> writeCopy(request));
      }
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

  /** A request that the spare file cannot serve gets an ordinary copy. */
  private void serveSpareFile(StoragePath directory, byte[] prefix) {
    StoragePath file = directory.resolve(".temporary-" + UUID.randomUUID());
    Request request = null;
    boolean chosen = false;
    try (StorageOutput output = storage.createFile(file)) {
      output.write(prefix);
      output.flush();
      request = spareHandoff.poll(SPARE_LIFETIME_SECONDS, TimeUnit.SECONDS);
      if (request != null) {
        sparePermits.release();
        byte[] content = request.content().array();
        if (request.directory().equals(directory)
            && Arrays.mismatch(prefix, content) == prefix.length) {
          output.write(content, prefix.length, content.length - prefix.length);
          output.finish();
          chosen = request.result().complete(file);
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Cannot use the spare file {}", file, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (request == null) {
      sparePermits.release();
    } else if (!request.result().isDone()) {
      writeCopy(request);
    }
    if (!chosen) {
      deleteQuietly(file);
    }
  }

  private void writeCopy(Request request) {
    StoragePath file = request.directory().resolve(".temporary-" + UUID.randomUUID());
    boolean chosen = false;
    try (StorageOutput output = storage.createFile(file)) {
      output.write(request.content().array());
      output.finish();
      chosen = request.result().complete(file);
    } catch (StorageException | RuntimeException e) {
      request.result().completeExceptionally(e);
    }
    if (!chosen) {
      deleteQuietly(file);
    }
  }

  private void deleteQuietly(StoragePath file) {
    try {
      storage.deleteRecursively(file);
    } catch (StorageException e) {
      LOG.debug("{} remains until its directory is deleted", file, e);
    }
  }
}
