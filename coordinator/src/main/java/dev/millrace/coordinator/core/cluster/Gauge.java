package dev.millrace.coordinator.core.cluster;

/**
 * The measurements of one resource of one host or worker.
 *
 * <p>Its deficit is a cumulative sum (CUSUM): the time by which it has fallen behind a resource of
 * {@link Resource#slowSpeed} while it was a bottleneck. A burst repays the deficit of a pause.
 */
final class Gauge {
  private static final double MIN_SPEED = 0.02;

  /** A shorter wait shows latency or noise, so it only proves a lower bound of the rate. */
  private static final double MIN_WAIT_MILLIS = 250;

  private static final long MAX_TIMEOUT_MILLIS = 60_000;

  final Resource resource;
  final Host host;

  /** The ID of its worker, or the name of its host. */
  final String ownerName;

  /** Bytes, or for a CPU typical milliseconds of work, in a millisecond. */
  private double rate;

  /** The moving mean of its speed, relative to the median, while the deficit grew. */
  private double deficitSpeed;

  private double deficitMillis;

  /** The deficit has exceeded its limit, and has not been repaid since. */
  private boolean isLagging;

  /** It is lagging, and within the limit on slow hosts. */
  private boolean isSlow;

  private long lastSampleMillis;
  private long lastDeficitMillis;
  private long timeoutMillis;

  /** The sums of one gauge over one window. */
  static final class Usage {
    private double amount;
    private double waitMillis;
    private double longestWaitMillis;
    private double bottleneckMillis;
    private double externalWaitMillis;

    void addSample(double sampleAmount, double sampleMillis) {
      amount += sampleAmount;
      waitMillis += sampleMillis;
      longestWaitMillis = Math.max(longestWaitMillis, sampleMillis);
    }

    /** Records whether this resource or another one caused {@code millis} of the wait. */
    void attributeWait(double millis, boolean isBottleneck) {
      bottleneckMillis += isBottleneck ? millis : 0;
      externalWaitMillis += isBottleneck ? 0 : millis;
    }

    double getAmount() {
      return amount;
    }

    /** Returns the sum over concurrent requests, which is proportional to the queue length. */
    double getWaitMillis() {
      return waitMillis;
    }

    /** Returns the mean wait for a byte, which grows with load as well as with slowness. */
    double getWaitPerByte() {
      return hasLongWait() ? waitMillis / (amount + 1) : 0;
    }

    /** Returns the wait that it caused, or 0 unless that is most of its users' wait. */
    double getBottleneckMillis() {
      return hasLongWait() && 2 * bottleneckMillis >= waitMillis ? bottleneckMillis : 0;
    }

    /** Returns whether its users waited, and not mostly for another resource. */
    boolean wasLoaded() {
      return hasLongWait() && 2 * externalWaitMillis < waitMillis;
    }

    boolean hasLongWait() {
      return waitMillis >= MIN_WAIT_MILLIS && longestWaitMillis >= MIN_WAIT_MILLIS / 2;
    }
  }

  Gauge(Resource resource, Host host, String ownerName) {
    this.resource = resource;
    this.host = host;
    this.ownerName = ownerName;
  }

  double getRate() {
    return rate;
  }

  /** Returns its speed relative to the median: 1 unless it is slow. */
  double getSpeed() {
    return isSlow ? deficitSpeed : 1;
  }

  double getDeficitSpeed() {
    return deficitSpeed;
  }

  boolean isSlow() {
    return isSlow;
  }

  boolean isLagging() {
    return isLagging;
  }

  void setSlow(boolean slow) {
    isSlow = slow;
  }

  /** Returns what it delivered to all of its users in each millisecond in which it was busy. */
  double computeRate(Usage usage, double windowMillis) {
    return usage.amount / Math.max(1, computeBusyMillis(usage, windowMillis));
  }

  void updateRate(Usage usage, double windowMillis, long nowMillis) {
    // Bytes that were already in a socket's buffer arrive faster than any link could carry them.
    double sample =
        usage.amount / Math.max(MIN_WAIT_MILLIS, computeBusyMillis(usage, windowMillis));
    if (sample > rate || usage.wasLoaded()) {
      rate = rate == 0 || deficitMillis > 0 ? sample : (rate + sample) / 2;
    }
    lastSampleMillis = nowMillis;
  }

  void addDeficit(double millis, double speed, long nowMillis) {
    deficitSpeed = Math.max(MIN_SPEED, deficitMillis == 0 ? speed : (deficitSpeed + speed) / 2);
    deficitMillis = Math.min(deficitMillis + millis, 1.5 * (double) resource.maxDeficitMillis);
    lastDeficitMillis = nowMillis;
    if (!isLagging && deficitMillis >= (double) resource.maxDeficitMillis) {
      isLagging = true;
      timeoutMillis = Math.clamp(2 * timeoutMillis, resource.minTimeoutMillis, MAX_TIMEOUT_MILLIS);
    }
  }

  void repayDeficit(double millis) {
    deficitMillis = Math.max(0, deficitMillis - millis);
    isLagging &= deficitMillis > 0;
  }

  /**
   * An avoided resource is not measured, so it stops lagging after a timeout. It keeps most of its
   * deficit, and so lags again quickly if it has not recovered.
   */
  void expireEstimate(long nowMillis) {
    long ageMillis = nowMillis - lastDeficitMillis;
    if (isUnused(nowMillis)) {
      resetEstimate();
    } else if (isLagging && ageMillis > timeoutMillis) {
      isLagging = false;
      deficitMillis = (double) resource.maxDeficitMillis - MIN_WAIT_MILLIS;
    } else if (timeoutMillis == 0 && ageMillis > resource.maxDeficitMillis) {
      deficitMillis = 0;
    }
  }

  /** Returns whether it has lagged, and has not measured faster since. */
  boolean hasUnrepaidDeficit() {
    return timeoutMillis > 0 && deficitMillis > 0;
  }

  boolean hasRecoveredLately(long nowMillis) {
    return timeoutMillis > 0
        && deficitMillis == 0
        && nowMillis - lastDeficitMillis < MAX_TIMEOUT_MILLIS;
  }

  boolean isUnused(long nowMillis) {
    return nowMillis - lastSampleMillis > MAX_TIMEOUT_MILLIS;
  }

  void resetEstimate() {
    repayDeficit(deficitMillis);
    rate = 0;
    timeoutMillis = 0;
  }

  /** Concurrent requests share a disk or link, so it was busy for at most {@code windowMillis}. */
  double computeBusyMillis(Usage usage, double windowMillis) {
    return resource.isRelative() ? usage.waitMillis : Math.min(usage.waitMillis, windowMillis);
  }
}
