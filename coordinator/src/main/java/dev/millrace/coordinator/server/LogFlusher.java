package dev.millrace.coordinator.server;

import dev.millrace.coordinator.log.GroupCommitLog;
import dev.millrace.coordinator.log.LeadershipLostException;
import dev.millrace.coordinator.log.LogWriter;
import dev.millrace.protocol.log.LogRecord;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Decides when the leader's next batch is written, and writes it on the {@code log-writer} thread.
 */
final class LogFlusher {
  /** Nothing waits for a map's winner, so those records are collected into fewer batches. */
  private static final long MAP_WINNER_DELAY_MILLIS = 50;

  private final ServerConfig config;
  private final LogWriter writer;
  private final GroupCommitLog log;

  // Guarded by this.
  private long nextBatchMillis;
  private boolean stopped;

  /** A time at which this process is known to have been the leader. */
  private volatile long confirmedMillis = MonotonicClock.getMillis();

  LogFlusher(
      ServerConfig config, LogWriter writer, Executor background, LongConsumer durabilityListener) {
    this.config = config;
    this.writer = writer;
    log =
        new GroupCommitLog(
            writer, GroupCommitLog.DEFAULT_MIN_GENERATION_BATCHES, background, durabilityListener);
  }

  /** See {@link GroupCommitLog#submitRecords}. */
  void submitRecords(List<LogRecord> records, Supplier<List<LogRecord>> snapshotSource) {
    log.submitRecords(records, snapshotSource);
    if (!records.isEmpty()) {
      boolean deferrable =
          records.stream()
              .allMatch(
                  record ->
                      record.hasWinnerChosen()
                          && !record.getWinnerChosen().getResult().hasOutput());
      scheduleBatch(MonotonicClock.getMillis() + (deferrable ? MAP_WINNER_DELAY_MILLIS : 0));
    }
  }

  /** Writes batches until {@link #stop} is called. */
  void writeBatches(BooleanSupplier isolated) throws LeadershipLostException, InterruptedException {
    while (awaitNextBatch()) {
      long startMillis = MonotonicClock.getMillis();
      writer.setIsolated(isolated.getAsBoolean());
      log.writeBatch();
      synchronized (this) {
        confirmedMillis = startMillis;
        notifyAll();
      }
    }
  }

  /** Returns the time since this process was last known to be the leader. */
  long getUnconfirmedMillis() {
    return MonotonicClock.getMillis() - confirmedMillis;
  }

  /**
   * Returns whether the last batch is so recent that no standby suspects this leader. If it is not,
   * as after a pause, waits briefly for the next one.
   */
  synchronized boolean awaitRecentBatch() throws InterruptedException {
    long startMillis = MonotonicClock.getMillis();
    while (confirmedMillis < startMillis - config.getSuspicionMillis()) {
      long remainingMillis =
          startMillis + config.getLogHeartbeatMillis() - MonotonicClock.getMillis();
      if (stopped || remainingMillis <= 0) {
        return false;
      }
      wait(remainingMillis);
    }
    return true;
  }

  synchronized void stop() {
    stopped = true;
    notifyAll();
  }

  private synchronized void scheduleBatch(long timeMillis) {
    if (timeMillis < nextBatchMillis) {
      nextBatchMillis = timeMillis;
      notifyAll();
    }
  }

  private synchronized boolean awaitNextBatch() throws InterruptedException {
    while (!stopped && MonotonicClock.getMillis() < nextBatchMillis) {
      wait(Math.max(1, nextBatchMillis - MonotonicClock.getMillis()));
    }
    nextBatchMillis = MonotonicClock.getMillis() + config.getLogHeartbeatMillis();
    return !stopped;
  }
}
