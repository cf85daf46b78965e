package dev.millrace.coordinator.core.model;

/** A disk or link whose requests get equal shares, as far as they can use them. */
final class SharedRate {
  /** The bytes that one request may move in this step. */
  private double share = Double.POSITIVE_INFINITY;

  private int previousRequestCount;
  private double totalBytes;
  private long saturatedStepCount;
  private int requestCount;
  private double usedBytes;
  private double excessBytes;

  double getShare() {
    return share;
  }

  int getPreviousRequestCount() {
    return previousRequestCount;
  }

  double getTotalBytes() {
    return totalBytes;
  }

  long getSaturatedStepCount() {
    return saturatedStepCount;
  }

  void addUse(double byteCount) {
    requestCount++;
    usedBytes += byteCount;
    totalBytes += byteCount;
  }

  /** Sets the share from the last step's use, and repays what that exceeded the capacity by. */
  void startStep(double capacityBytes) {
    excessBytes = Math.max(0, excessBytes + usedBytes - capacityBytes);
    double availableBytes = Math.max(capacityBytes / 4, capacityBytes - excessBytes / 4);
    share =
        usedBytes == 0 || Double.isInfinite(capacityBytes)
            ? availableBytes
            : Math.clamp(
                share * availableBytes / usedBytes, availableBytes / requestCount, availableBytes);
    saturatedStepCount += 2 * usedBytes > availableBytes ? 1 : 0;
    previousRequestCount = requestCount;
    requestCount = 0;
    usedBytes = 0;
  }
}
