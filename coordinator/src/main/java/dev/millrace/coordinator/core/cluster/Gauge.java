package dev.millrace.coordinator.core.cluster;

import org.jspecify.annotations.Nullable;

/**
 * The estimated speed of one resource of one host or worker. It is slow after several windows in a
 * row in which it was the bottleneck of its users and delivered little.
 */
final class Gauge {
  private static final double MIN_SPEED = 0.02;

  /** A shorter wait shows latency or noise, so it only proves a lower bound of the rate. */
  private static final double MIN_WAIT_MILLIS = 250;

  /** A link that moves less is stalled, which is a matter of liveness or of failed fetches. */
  private static final double MIN_LINK_BYTES = 64 << 10;

  private static final double MIN_LINK_BUSY_FRACTION = 0.8;
  private static final int RECOVERY_WINDOW_COUNT = 2;

  // Links that are never busy show only part of their rate, so the median is too low. A sender
  // with this many times the queue of its peers is therefore slow at a higher relative speed.
  private static final double BACKLOG_WAIT_FACTOR = 8;
  private static final double BACKLOG_SLOW_SPEED = 0.6;

  /**
   * A slow link gets little traffic that could clear it, so its timeout starts short and doubles.
   */
  private static final long MIN_LINK_TIMEOUT_MILLIS = 5_000;

  private static final long MAX_TIMEOUT_MILLIS = 60_000;

  private final Resource resource;
  private final Host host;

  /** The latest rate: bytes, or for a CPU typical milliseconds of work, in a millisecond. */
  private double rate;

  /** Relative to the cluster's median, and 1 unless it is slow. */
  private double speed = 1;

  private long lastSampleMillis;
  private long lastSlowWindowMillis;
  private long timeoutMillis;
  private int slowWindowCount;
  private int fastWindowCount;

  /** The moving mean of the speed in the slow windows. */
  private double slowWindowSpeed;

  // The sums of the current window.
  private double amount;
  private double waitMillis;
  private double bottleneckMillis;
  private double externalWaitMillis;
  private double longestWaitMillis;
  private double busyMillis;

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

  double getSpeed() {
    return speed;
  }

  double getWaitMillis() {
    return waitMillis;
  }

  boolean isSlow() {
    return speed < 1;
  }

  /** Returns whether it is slow, or about to be found so. */
  boolean isProbablySlow() {
    return isSlow() || slowWindowCount > 1;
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

  /** Concurrent requests share a disk or link, so it was busy for at most {@code windowMillis}. */
  void measureWindow(double windowMillis) {
    busyMillis =
        Math.max(1, resource == Resource.CPU ? waitMillis : Math.min(waitMillis, windowMillis));
  }

  /** Returns whether it has been in demand, and has delivered what a healthy one does. */
  boolean isSaturated(double typicalRate) {
    return hasLongWait() && typicalRate > 0 && amount / busyMillis >= typicalRate / 2;
  }

  /**
   * Records which resource on a sample's path caused {@code millis} of its wait, if that is known.
   */
  void attributeWait(double millis, @Nullable Gauge bottleneck) {
    if (equals(bottleneck)) {
      bottleneckMillis += millis;
    } else if (bottleneck != null) {
      externalWaitMillis += millis;
    }
  }

  /** Records that another resource caused all of the window's wait. */
  void attributeWaitElsewhere() {
    externalWaitMillis = waitMillis;
  }

  /** Requires that the window has been measured and its waits attributed. */
  void updateRate(long nowMillis) {
    // Bytes that were already in a socket's buffer arrive faster than any link could carry them.
    double sustainedRate = amount / Math.max(MIN_WAIT_MILLIS, busyMillis);
    boolean isLimit = hasLongWait() && 2 * externalWaitMillis < waitMillis;
    rate = rate == 0 || isLimit ? sustainedRate : Math.max(rate, (rate + sustainedRate) / 2);
    lastSampleMillis = nowMillis;
  }

  /** Ends the window. {@code senderWaitMillis} is the median of the senders' summed waits in it. */
  void updateSpeed(double typicalRate, double senderWaitMillis, double windowMillis) {
    double measured = typicalRate > 0 ? Math.max(MIN_SPEED, amount / busyMillis / typicalRate) : 1;
    if (resource.isLink()
        && (double) (lastSampleMillis - lastSlowWindowMillis) > 1.5 * windowMillis) {
      slowWindowCount = 0;
    }
    boolean hasBacklog =
        resource == Resource.OUTBOUND_LINK
            && bottleneckMillis >= BACKLOG_WAIT_FACTOR * Math.max(windowMillis, senderWaitMillis);
    if (measured >= (hasBacklog ? BACKLOG_SLOW_SPEED : resource.getSlowSpeed())) {
      slowWindowCount = 0;
      speed = ++fastWindowCount >= RECOVERY_WINDOW_COUNT ? 1 : speed;
    } else if (wasBottleneck(windowMillis)) {
      recordSlowWindow(measured);
    }
    amount = 0;
    waitMillis = 0;
    bottleneckMillis = 0;
    externalWaitMillis = 0;
    longestWaitMillis = 0;
  }

  /** Forgets what nothing has confirmed lately. */
  void expireEstimate(long nowMillis) {
    if (nowMillis - lastSlowWindowMillis > timeoutMillis) {
      speed = 1;
    }
    if (nowMillis - lastSampleMillis > MAX_TIMEOUT_MILLIS) {
      resetEstimate();
    }
  }

  void resetEstimate() {
    rate = 0;
    speed = 1;
    slowWindowCount = 0;
    timeoutMillis = 0;
  }

  private void recordSlowWindow(double measured) {
    fastWindowCount = 0;
    slowWindowSpeed = slowWindowCount++ == 0 ? measured : (slowWindowSpeed + measured) / 2;
    lastSlowWindowMillis = lastSampleMillis;
    if (slowWindowCount >= resource.getSlowWindowCount()) {
      if (!isSlow()) {
        timeoutMillis =
            resource.isLink()
                ? Math.clamp(2 * timeoutMillis, MIN_LINK_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS)
                : MAX_TIMEOUT_MILLIS;
      }
      speed = slowWindowSpeed;
    }
  }

  private boolean wasBottleneck(double windowMillis) {
    return hasLongWait()
        && 2 * bottleneckMillis >= waitMillis
        && (!resource.isLink()
            || (amount >= MIN_LINK_BYTES
                && bottleneckMillis >= MIN_LINK_BUSY_FRACTION * windowMillis));
  }

  private boolean hasLongWait() {
    return waitMillis >= MIN_WAIT_MILLIS && longestWaitMillis >= MIN_WAIT_MILLIS / 2;
  }
}
