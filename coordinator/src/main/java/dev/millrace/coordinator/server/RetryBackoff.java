package dev.millrace.coordinator.server;

import dev.millrace.coordinator.log.LeadershipLostException;
import dev.millrace.coordinator.log.LogWriter;
import dev.millrace.storage.StorageException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delays retries of log I/O until it is cancelled, and reports failures at a bounded rate. */
final class RetryBackoff implements LogWriter.Backoff {
  private static final Logger LOG = LoggerFactory.getLogger(RetryBackoff.class);
  private static final long DELAY_MILLIS = 200;
  private static final long REPORT_INTERVAL_MILLIS = 10_000;

  private final CountDownLatch cancelled = new CountDownLatch(1);
  private volatile long nextReportMillis;

  @Override
  public void awaitRetry(StorageException failure) throws LeadershipLostException {
    if (MonotonicClock.getMillis() >= nextReportMillis) {
      nextReportMillis = MonotonicClock.getMillis() + REPORT_INTERVAL_MILLIS;
      LOG.warn("Waiting for the log's storage: {}", failure.getMessage());
    }
    sleepUnlessCancelled(DELAY_MILLIS);
  }

  void sleepUnlessCancelled(long millis) throws LeadershipLostException {
    try {
      if (!cancelled.await(millis, TimeUnit.MILLISECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new LeadershipLostException("the coordinator is stopping");
  }

  void cancel() {
    cancelled.countDown();
  }
}
