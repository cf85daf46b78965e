package dev.millrace.storage.s3;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Decides when a request of one kind is late, and whether to duplicate it. Thread-safe. */
final class HedgePolicy {
  // All clients of a process learn together. Its first read also loads the SDK's classes.
  static final HedgePolicy READS = new HedgePolicy(Duration.ofSeconds(1));
  static final HedgePolicy LISTINGS = new HedgePolicy(Duration.ofSeconds(1));
  static final HedgePolicy WRITES = new HedgePolicy(Duration.ofMillis(300));

  private static final long SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final double HEDGES_PER_REQUEST = 0.05;
  private static final double MAX_HEDGE_BURST = 8;

  /** Above this share of throttled requests, the server needs fewer requests. */
  private static final double MAX_THROTTLED_SHARE = 0.1;

  private final Duration initialDelay;
  private final long[] recentLatenciesNanos = new long[31];
  private long replyCount;
  private double hedgeBudget = MAX_HEDGE_BURST;
  private double throttledShare;

  HedgePolicy(Duration initialDelay) {
    this.initialDelay = initialDelay;
  }

  /** Returns how long to wait for a reply before sending a duplicate. */
  synchronized long getDelayNanos() {
    int count = (int) Math.min(replyCount, recentLatenciesNanos.length);
    if (count == 0) {
      return initialDelay.toNanos();
    }
    long[] sorted = Arrays.copyOf(recentLatenciesNanos, count);
    Arrays.sort(sorted);
    return 2 * sorted[(count - 1) / 2] + SLACK_NANOS;
  }

  synchronized boolean tryAcquireHedge() {
    if (hedgeBudget < 1 || isThrottled()) {
      return false;
    }
    hedgeBudget--;
    return true;
  }

  synchronized void recordReply(long latencyNanos) {
    recentLatenciesNanos[(int) (replyCount++ % recentLatenciesNanos.length)] = latencyNanos;
    hedgeBudget = Math.min(MAX_HEDGE_BURST, hedgeBudget + HEDGES_PER_REQUEST);
    throttledShare -= throttledShare / 32;
  }

  synchronized void recordThrottling() {
    throttledShare += (1 - throttledShare) / 32;
  }

  synchronized boolean isThrottled() {
    return throttledShare > MAX_THROTTLED_SHARE;
  }
}
