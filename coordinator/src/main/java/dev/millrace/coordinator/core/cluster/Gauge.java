package dev.millrace.coordinator.core.cluster;

import org.jspecify.annotations.Nullable;

/** The estimated speed of one resource of one host or worker. */
final class Gauge {
  /** Healthy machines differ by up to a factor of two, so a higher speed counts as typical. */
  private static final double SLOW_SPEED = 0.4;

  private static final double MIN_SPEED = 0.01;

  /** The weight of the latest window in a moving mean of the speed. */
  private static final double WINDOW_WEIGHT = 0.7;

  /** A saturated disk delivers in bursts, with gaps of half a second. */
  private static final double DISK_WINDOW_WEIGHT = 0.3;

  /** A shorter wait shows latency or noise, so it only proves a lower bound of the rate. */
  private static final double MIN_WAIT_MILLIS = 250;

  private final Resource resource;
  private final Host host;

  /** The latest rate: bytes, or for a CPU typical milliseconds of work, in a millisecond. */
  private double rate;

  private long lastSampleMillis;
  private double speed = 1;
  private double previousSpeed = 1;

  // The sums of the current window.
  private double amount;
  private double waitMillis;
  private double bottleneckMillis;
  private double excusedMillis;
  private double longestWaitMillis;
  private double busyMillis;
  private double windowRate;

  Gauge(Resource resource, Host host) {
    this.resource = resource;
    this.host = host;
  }

  Resource getResource() {
    return resource;
  }

  Host getHost() {
    return host;
  }

  double getRate() {
    return rate;
  }

  long getLastSampleMillis() {
    return lastSampleMillis;
  }

  double getWaitMillis() {
    return waitMillis;
  }

  /** Returns the speed relative to the cluster's median, which is 1 unless it is slow. */
  double getSpeed() {
    return isSlow() ? speed : 1;
  }

  boolean isSlow() {
    return speed < SLOW_SPEED;
  }

  /** Returns whether it is slow, or was in the last window alone. */
  boolean isProbablySlow() {
    return Math.min(speed, previousSpeed) < SLOW_SPEED;
  }

  /** Returns the mean wait for a byte in this window, which grows with load as well as slowness. */
  double getWaitPerByte() {
    return waitMillis / (amount + 1);
  }

  void addSample(double sampleAmount, double sampleMillis) {
    amount += sampleAmount;
    waitMillis += sampleMillis;
    longestWaitMillis = Math.max(longestWaitMillis, sampleMillis);
  }

  /**
   * Records which resource on a sample's path caused {@code millis} of its wait, if that is known.
   */
  void attributeWait(double millis, @Nullable Gauge bottleneck) {
    if (equals(bottleneck)) {
      bottleneckMillis += millis;
    } else if (bottleneck != null) {
      excusedMillis += millis;
    }
  }

  /**
   * Computes the window's rate. Concurrent requests share a disk or link, so it was busy for at
   * most {@code windowMillis} however long they waited together.
   */
  void measureWindow(double windowMillis) {
    busyMillis = resource == Resource.CPU ? waitMillis : Math.min(waitMillis, windowMillis);
    windowRate = amount / Math.max(1, busyMillis);
  }

  /** Returns whether it has been in demand, and has delivered what a healthy one does. */
  boolean isSaturated(double typicalRate) {
    return hasLongWait() && typicalRate > 0 && windowRate >= SLOW_SPEED * typicalRate;
  }

  /** Requires that the window has been measured and its waits attributed. */
  void updateRate(long nowMillis) {
    // Bytes that were already in a socket's buffer arrive faster than any link could carry them.
    double sustainedRate = amount / Math.max(MIN_WAIT_MILLIS, busyMillis);
    if (rate == 0 || (hasLongWait() && 2 * excusedMillis < waitMillis)) {
      rate = sustainedRate;
    } else {
      rate = Math.max(rate, (rate + sustainedRate) / 2);
    }
    lastSampleMillis = nowMillis;
  }

  /** Ends the window. The speed changes only as far as two windows in a row agree. */
  void updateSpeed(double typicalRate) {
    double measured = typicalRate > 0 ? Math.clamp(windowRate / typicalRate, MIN_SPEED, 1) : 1;
    // A link that moves nothing is a matter of liveness or of failed fetches.
    boolean isStalledLink = amount == 0 && resource != Resource.CPU && resource != Resource.DISK;
    if (!hasLongWait() || 2 * bottleneckMillis < waitMillis || isStalledLink) {
      measured = Math.max(measured, speed);
    }
    double weight = resource == Resource.DISK ? DISK_WINDOW_WEIGHT : WINDOW_WEIGHT;
    measured = weight * measured + (1 - weight) * previousSpeed;
    speed = Math.clamp(speed, Math.min(measured, previousSpeed), Math.max(measured, previousSpeed));
    previousSpeed = measured;
    amount = 0;
    waitMillis = 0;
    bottleneckMillis = 0;
    excusedMillis = 0;
    longestWaitMillis = 0;
  }

  void resetEstimate() {
    rate = 0;
    speed = 1;
    previousSpeed = 1;
  }

  private boolean hasLongWait() {
    return waitMillis >= MIN_WAIT_MILLIS && longestWaitMillis >= MIN_WAIT_MILLIS / 2;
  }
}
