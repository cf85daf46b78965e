package dev.millrace.api.internal;

/**
 * Records what one thread parses with the CSV methods of {@code Text}. A text does not refer to its
 * line, so this is how the engine learns that a job reads whole lines as CSV.
 */
public final class CsvUsage {
  private static final ThreadLocal<CsvUsage> INSTANCES = ThreadLocal.withInitial(CsvUsage::new);

  private int maxParsedBytes;

  private CsvUsage() {}

  public static CsvUsage forCurrentThread() {
    return INSTANCES.get();
  }

  public void recordParsedBytes(int byteCount) {
    maxParsedBytes = Math.max(maxParsedBytes, byteCount);
  }

  /** Returns the length of the longest text that was parsed since the previous call, or 0. */
  public int takeMaxParsedBytes() {
    int byteCount = maxParsedBytes;
    maxParsedBytes = 0;
    return byteCount;
  }
}
