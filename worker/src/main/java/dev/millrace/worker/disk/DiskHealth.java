package dev.millrace.worker.disk;

/**
 * The state of one data directory's disk.
 *
 * @param failedProbeCount the number of consecutive write probes that have failed
 * @param blockedMillis how long the current operation of its queue has been running
 * @param isHung whether an operation has timed out, and the queue has not been empty since
 */
public record DiskHealth(int failedProbeCount, long blockedMillis, boolean isHung) {
  public static final DiskHealth HEALTHY = new DiskHealth(0, 0, false);

  static final long PROBE_TIMEOUT_MILLIS = 5_000;
  private static final int FAILED_PROBES_UNTIL_FAILURE = 2;

  /** Returns whether the disk may be why an attempt has just failed. */
  public boolean isSuspect() {
    return isHung || failedProbeCount > 0 || blockedMillis >= PROBE_TIMEOUT_MILLIS;
  }

  /** Returns whether the disk should get no more files. */
  boolean isFailed() {
    return isHung || failedProbeCount >= FAILED_PROBES_UNTIL_FAILURE;
  }
}
