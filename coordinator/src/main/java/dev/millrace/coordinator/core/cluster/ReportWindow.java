package dev.millrace.coordinator.core.cluster;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The distinct workers that have recently reported one condition. */
public final class ReportWindow {

  private final SequencedMap<String, Long> lastReportMillis = new LinkedHashMap<>();
  private final long windowMillis;
  private long firstReportMillis;

  public ReportWindow(long windowMillis) {
    this.windowMillis = windowMillis;
  }

  /** Records a report, and returns the number of distinct reporters in the window. */
  public int addReport(Worker reporter, long nowMillis) {
    while (!lastReportMillis.isEmpty()
        && nowMillis - lastReportMillis.firstEntry().getValue() > windowMillis) {
      lastReportMillis.pollFirstEntry();
    }
    if (lastReportMillis.isEmpty()) {
      firstReportMillis = nowMillis;
    }
    lastReportMillis.putLast(reporter.getId(), nowMillis);
    return lastReportMillis.size();
  }

  /** Returns for how long reports have been arriving without a gap. */
  public long getDurationMillis(long nowMillis) {
    return nowMillis - firstReportMillis;
  }

  /** Requires a report. */
  public long getLastReportMillis() {
    return lastReportMillis.lastEntry().getValue();
  }

  public boolean isEmpty() {
    return lastReportMillis.isEmpty();
  }

  public void clear() {
    lastReportMillis.clear();
  }
}
