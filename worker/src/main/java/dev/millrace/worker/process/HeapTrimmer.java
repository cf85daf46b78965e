package dev.millrace.worker.process;

/**
 * Keeps a process's memory proportional to its live data. The serial collector grows the old
 * generation to its maximum before it collects it, so garbage there would look like a leak.
 */
public final class HeapTrimmer {
  private final long slackBytes;
  private long liveBytes;

  /** Creates a trimmer. {@code slackBytes} must exceed the size of the young generation. */
  public HeapTrimmer(long slackBytes) {
    this.slackBytes = slackBytes;
  }

  /** Runs a full collection, and returns the live size, if the heap has doubled; else returns 0. */
  public long collectIfGrown() {
    return getUsedBytes() > 2 * liveBytes + slackBytes ? collectGarbage() : 0;
  }

  /** Runs a full collection, and returns the size of the live data. */
  public long collectGarbage() {
    Runtime.getRuntime().gc();
    // If the committed old generation was too small, objects remain in eden. JDK 25 then allocates
    // in the old generation until it is full, unless another collection empties eden first.
    Runtime.getRuntime().gc();
    liveBytes = getUsedBytes();
    return liveBytes;
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
