package dev.millrace.coordinator.core.scheduler;

import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.AttemptProgress;

/** Measures the recent speed of a running attempt within its current phase. */
final class ProgressMeter {
  private static final long MIN_WINDOW_MILLIS = 500;

  private AttemptPhase phase = AttemptPhase.STARTING;
  private int fetchedMapCount;
  private long sizeBytes;
  private double fraction;
  private long lastAdvanceMillis;
  private long windowStartMillis;
  private double windowStartFraction;
  private double phaseMillis;
  private long lastReportMillis;
  private long processedBytes;
  private long lastReceiptMillis;

  ProgressMeter(long startMillis) {
    lastReportMillis = startMillis;
    lastReceiptMillis = startMillis;
    lastAdvanceMillis = startMillis;
    windowStartMillis = startMillis;
  }

  /** Applies a heartbeat, and returns whether it completed a measurement of the speed. */
  boolean recordProgress(AttemptProgress report, int mapCount, long windowMillis, long nowMillis) {
    lastReportMillis = nowMillis;
    if (report.getFetchedMapCount() > fetchedMapCount
        || report.getProcessedBytes() > processedBytes) {
      lastReceiptMillis = nowMillis;
    }
    processedBytes = Math.max(processedBytes, report.getProcessedBytes());
    fetchedMapCount = report.getFetchedMapCount();
    if (report.getPhase() == AttemptPhase.FETCHING && fetchedMapCount > 0) {
      sizeBytes = (long) (report.getProcessedBytes() / divide(fetchedMapCount, mapCount));
    } else if (report.getTotalBytes() > 0) {
      sizeBytes = report.getTotalBytes();
    }
    double reported =
        report.getPhase() == AttemptPhase.FETCHING
            ? divide(fetchedMapCount, mapCount)
            : divide(report.getProcessedBytes(), report.getTotalBytes());
    if (report.getPhase() != phase || reported < fraction) {
      phase = report.getPhase();
      fraction = reported;
      restartMeasurement(nowMillis);
      return false;
    }
    if (reported == fraction) {
      return false;
    }
    fraction = reported;
    lastAdvanceMillis = nowMillis;
    if (nowMillis - windowStartMillis < Math.max(MIN_WINDOW_MILLIS, windowMillis)) {
      return false;
    }
    phaseMillis = (double) (nowMillis - windowStartMillis) / (fraction - windowStartFraction);
    windowStartMillis = nowMillis;
    windowStartFraction = fraction;
    return true;
  }

  /** Forgets the speed, because the attempt has changed phase or has been waiting for others. */
  void restartMeasurement(long nowMillis) {
    lastAdvanceMillis = nowMillis;
    windowStartMillis = nowMillis;
    windowStartFraction = fraction;
    phaseMillis = 0;
  }

  AttemptPhase getPhase() {
    return phase;
  }

  int getFetchedMapCount() {
    return fetchedMapCount;
  }

  /** Returns the length of the attempt's input, extrapolated while it is being fetched. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the finished part of the current phase, from 0 to 1. */
  double getFraction() {
    return fraction;
  }

  long getLastReceiptMillis() {
    return lastReceiptMillis;
  }

  long getLastReportMillis() {
    return lastReportMillis;
  }

  /** Returns the time left in the phase. A stalled attempt is expected to stall as long again. */
  double estimateRemainingMillis(long nowMillis) {
    return Math.max((1 - fraction) * phaseMillis, (double) (nowMillis - lastAdvanceMillis));
  }

  /** Returns how long the whole phase takes at the latest measured speed, or 0. */
  double getPhaseMillis() {
    return phaseMillis;
  }

  private static double divide(long part, long whole) {
    return whole <= 0 ? 0 : Math.clamp((double) part / (double) whole, 0, 1);
  }
}
