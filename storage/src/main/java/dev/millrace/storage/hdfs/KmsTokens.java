package dev.millrace.storage.hdfs;

import static dev.millrace.storage.hdfs.HdfsErrors.callHadoop;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.security.Credentials;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Omits a KMS's tokens while it is down or silent, because only tasks in an encryption zone need
 * them. Those tasks report an outage themselves. Thread-safe.
 */
final class KmsTokens {
  private static final Logger LOG = LoggerFactory.getLogger(KmsTokens.class);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long RETRY_MILLIS = 5_000;

  private record Reply(Credentials credentials, long refreshMillis) {}

  private record Request(FutureTask<Reply> task, long deadlineNanos) {}

  private final DelegationTokens tokens;
  private final AtomicBoolean isUnavailable = new AtomicBoolean();
  private @Nullable Request latestRequest;

  KmsTokens(DelegationTokens tokens) {
    this.tokens = tokens;
  }

  /** Like {@link DelegationTokens#addTo}, for the KMS of the name service of {@code path}. */
  long addTo(Credentials target, StoragePath path) throws StorageException {
    Request request = startRequestUnlessRunning(path);
    try {
      Reply reply =
          request.task().get(request.deadlineNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
      target.addAll(reply.credentials());
      isUnavailable.set(false);
      return reply.refreshMillis();
    } catch (TimeoutException _) {
      return reportOutage(path, "it does not answer");
    } catch (ExecutionException e) {
      return switch (e.getCause()) {
        case StorageUnavailableException outage -> reportOutage(path, outage.getMessage());
        case StorageException refusal -> throw refusal;
        case null, default ->
            throw new IllegalStateException("The request for a KMS token failed", e);
      };
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw StorageException.wrap(
          path, new InterruptedIOException("the request for a KMS token was interrupted"));
    }
  }

  private synchronized Request startRequestUnlessRunning(StoragePath path) {
    if (latestRequest == null || latestRequest.task().isDone()) {
      var credentials = new Credentials();
      var task =
          new FutureTask<>(
              () -> new Reply(credentials, callHadoop(path, () -> tokens.addTo(credentials))));
      latestRequest = new Request(task, System.nanoTime() + TIMEOUT_NANOS);
      Thread.ofPlatform().daemon().name("kms-tokens").start(task);
    }
    return latestRequest;
  }

  private long reportOutage(StoragePath path, @Nullable String reason) {
    if (!isUnavailable.getAndSet(true)) {
      LOG.warn("Tasks get no token for the KMS of {}: {}", path, reason);
    }
    return RETRY_MILLIS;
  }
}
