package dev.millrace.storage.s3;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One client's unanswered requests that create objects. The slower request of a hedged pair would
 * recreate an object that was deleted after the faster one's reply. Thread-safe.
 */
final class RunningPuts {
  /** After this timeout a deletion proceeds, and the object may reappear as after any timeout. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<CountDownLatch, StoragePath> pathsByReply = new ConcurrentHashMap<>();

  /** Like {@link S3Requests#sendHedged}. No duplicate starts after it has returned. */
  void sendHedged(StoragePath path, long bodyBytes, Runnable put) throws StorageException {
    var hasReturned = new AtomicBoolean();
    try {
      S3Requests.sendHedged(
          path,
          HedgePolicy.WRITES,
          bodyBytes,
          () -> {
            var reply = new CountDownLatch(1);
            pathsByReply.put(reply, path);
            try {
              if (!hasReturned.get()) {
                put.run();
              }
              return path;
            } finally {
              pathsByReply.remove(reply);
              reply.countDown();
            }
          });
    } finally {
      hasReturned.set(true);
    }
  }

  /** Waits for the replies to the requests for {@code path} and the paths below it. */
  void awaitReplies(StoragePath path) throws StorageException {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    try {
      for (Map.Entry<CountDownLatch, StoragePath> entry : pathsByReply.entrySet()) {
        if (entry.getValue().startsWith(path)
            && !entry.getKey().await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          return;
        }
      }
    } catch (InterruptedException _) {
      throw S3Requests.createInterruptError(path);
    }
  }
}
