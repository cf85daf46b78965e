package dev.millrace.coordinator.core.scheduler;

import dev.millrace.protocol.message.CpuTimes;
import java.util.function.BooleanSupplier;

/**
 * The number of slots that keeps one host's processors busy. More slots would add no throughput,
 * but each would compile the job's code again and serve its own segments. The limit rises while
 * tasks leave the processors idle, for example because they wait for I/O, and falls back while the
 * processors are saturated. See {@code journal/hosts.md}.
 */
final class SlotLimit {
  // A host with no more slots than either of these always uses all of them.
  private static final int UNLIMITED_SLOTS = 8;
  private static final int UNLIMITED_SLOTS_PER_PROCESSOR = 2;

  private static final double MIN_SLOTS_PER_PROCESSOR = 1.25;
  private static final long SAMPLE_MILLIS = 350;
  private static final long MAX_SAMPLE_MILLIS = 2_000;
  private static final int SAMPLES_PER_DECISION = 3;

  // A stall that all tasks share idles the processors too, so the limit grows in steps.
  private static final double MAX_FIRST_GROWTH_FACTOR = 1.5;
  private static final double MAX_GROWTH_FACTOR = 2.5;

  private static final double LOW_UTILIZATION = 0.7;

  /**
   * Applies once tasks are known to need more slots, so that other load cannot strand the limit.
   */
  private static final double RAISED_LOW_UTILIZATION = 0.87;

  private static final double TARGET_UTILIZATION = 0.95;
  private static final double SATURATED_UTILIZATION = 0.98;

  private final long maxUnlimitedSlots;
  private final int minLimit;
  private int limit;
  private CpuTimes sampleStart = CpuTimes.getDefaultInstance();
  private long sampleStartMillis;
  private int lowSampleCount;
  private int saturatedSampleCount;

  /** Creates the limit of a host with {@code processorCount} processors; 0 means no limit. */
  SlotLimit(int processorCount) {
    maxUnlimitedSlots =
        processorCount <= 0
            ? Long.MAX_VALUE
            : Math.max(UNLIMITED_SLOTS, (long) UNLIMITED_SLOTS_PER_PROCESSOR * processorCount);
    minLimit = (int) Math.ceil(MIN_SLOTS_PER_PROCESSOR * processorCount);
    limit = minLimit;
  }

  /** Returns how many of the host's {@code slotCount} slots should be used. */
  int getLimit(int slotCount) {
    return slotCount <= maxUnlimitedSlots ? slotCount : limit;
  }

  /**
   * Applies a heartbeat's CPU times, and returns whether the limit has changed.
   *
   * @param needsSlots whether the active slots are at work while more tasks are queued
   */
  boolean recordCpuTimes(
      CpuTimes times, int slotCount, BooleanSupplier needsSlots, long nowMillis) {
    long elapsedMillis = nowMillis - sampleStartMillis;
    if (slotCount <= maxUnlimitedSlots || elapsedMillis < SAMPLE_MILLIS) {
      return false;
    }
    long total = times.getTotal() - sampleStart.getTotal();
    boolean isValid = sampleStart.getTotal() > 0 && total > 0 && elapsedMillis <= MAX_SAMPLE_MILLIS;
    double utilization = 1 - (double) (times.getIdle() - sampleStart.getIdle()) / (double) total;
    sampleStart = times;
    sampleStartMillis = nowMillis;

    double lowUtilization = limit == minLimit ? LOW_UTILIZATION : RAISED_LOW_UTILIZATION;
    boolean isLow = isValid && utilization < lowUtilization && needsSlots.getAsBoolean();
    lowSampleCount = isLow ? lowSampleCount + 1 : 0;
    saturatedSampleCount =
        isValid && utilization > SATURATED_UTILIZATION ? saturatedSampleCount + 1 : 0;
    double factor;
    if (lowSampleCount == SAMPLES_PER_DECISION) {
      factor =
          Math.min(
              TARGET_UTILIZATION / Math.max(0, utilization),
              limit == minLimit ? MAX_FIRST_GROWTH_FACTOR : MAX_GROWTH_FACTOR);
    } else if (saturatedSampleCount == SAMPLES_PER_DECISION) {
      factor = LOW_UTILIZATION;
    } else {
      return false;
    }
    lowSampleCount = Math.min(lowSampleCount, 1); // The next step needs one sample fewer.
    saturatedSampleCount = 0;
    int previous = limit;
    limit = Math.clamp((long) Math.ceil(limit * factor), minLimit, slotCount);
    return limit != previous;
  }
}
