package dev.millrace.coordinator.core.scheduler;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Times one job's transfers of map output copies, which test the links before the shuffle does. */
final class TransferMonitor {
  /** The time of a smaller transfer shows latency, and not bandwidth. */
  private static final long MIN_TIMED_BYTES = 1 << 20;

  private static final double OVERDUE_FACTOR = 3;
  private static final long MIN_DELAY_MILLIS = 750;

  /** In start order. */
  private final SequencedSet<Attempt> timedCopies = new LinkedHashSet<>();

  private final SampleWindow millisPerByte = new SampleWindow();

  void startTiming(Attempt copy, long nowMillis) {
    // A transfer that shares its link with fetches is slow without a fault.
    if (copy.storedBytes >= MIN_TIMED_BYTES && copy.job.fetchingReducers.isEmpty()) {
      copy.startMillis = nowMillis;
      timedCopies.add(copy);
    }
  }

  void finishTiming(Attempt copy, long nowMillis) {
    if (timedCopies.remove(copy)) {
      millisPerByte.addSample((double) (nowMillis - copy.startMillis) / (double) copy.storedBytes);
    }
  }

  void cancelTiming(Attempt copy) {
    timedCopies.remove(copy);
  }

  /** Returns the median time for {@code byteCount} bytes, or 0 if no transfer has been timed. */
  double estimateMillis(long byteCount) {
    return millisPerByte.getMedian() * (double) byteCount;
  }

  /**
   * Returns the oldest transfer if it is overdue, and each only once. Its time so far becomes a
   * sample, so the estimate follows a slowdown of the whole cluster.
   */
  @Nullable Attempt takeOverdueCopy(long nowMillis) {
    if (timedCopies.isEmpty() || !millisPerByte.isFull()) {
      return null;
    }
    Attempt copy = timedCopies.getFirst();
    double expectedMillis = estimateMillis(copy.storedBytes);
    if ((double) (nowMillis - copy.startMillis)
        < Math.max(OVERDUE_FACTOR * expectedMillis, expectedMillis + MIN_DELAY_MILLIS)) {
      return null;
    }
    finishTiming(copy, nowMillis);
    return copy;
  }
}
