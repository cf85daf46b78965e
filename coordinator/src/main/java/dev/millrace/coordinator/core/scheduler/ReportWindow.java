package dev.millrace.coordinator.core.scheduler;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The distinct workers that have recently reported one condition. */
final class ReportWindow {
  private static final long FETCH_WINDOW_MILLIS = 3_000;

  private final SequencedMap<String, Long> lastReportMillis = new LinkedHashMap<>();
  private final long windowMillis;
  private long firstReportMillis;

  ReportWindow() {
    this(FETCH_WINDOW_MILLIS);
  }

  ReportWindow(long windowMillis) {
    this.windowMillis = windowMillis;
  }

  /** Records a report, and returns the number of distinct reporters in the window. */
  int addReport(Worker reporter, long nowMillis) {
    while (!lastReportMillis.isEmpty()
        && nowMillis - lastReportMillis.firstEntry().getValue() > windowMillis) {
      lastReportMillis.pollFirstEntry();
    }
    if (lastReportMillis.isEmpty()) {
      firstReportMillis = nowMillis;
    }
    lastReportMillis.putLast(reporter.id, nowMillis);
    return lastReportMillis.size();
  }

  /** Returns for how long reports have been arriving without a gap. */
  long getDurationMillis(long nowMillis) {
    return nowMillis - firstReportMillis;
  }

  void clear() {
    lastReportMillis.clear();
  }
}
