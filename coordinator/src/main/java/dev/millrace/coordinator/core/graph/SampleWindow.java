package dev.millrace.coordinator.core.graph;

import java.util.Arrays;

/** Quantiles of the latest samples of one quantity. */
final class SampleWindow {
  private static final int CAPACITY = 31;

  private final double[] samples = new double[CAPACITY];
  private final double[] sortedSamples = new double[CAPACITY];
  private long sampleCount;

  void addSample(double value) {
    int ringIndex = (int) (sampleCount % CAPACITY);
    int keptCount = (int) Math.min(sampleCount, CAPACITY - 1);
    if (sampleCount >= CAPACITY) {
      int oldestIndex = Arrays.binarySearch(sortedSamples, samples[ringIndex]);
      System.arraycopy(
          sortedSamples, oldestIndex + 1, sortedSamples, oldestIndex, keptCount - oldestIndex);
    }
    int searchResult = Arrays.binarySearch(sortedSamples, 0, keptCount, value);
    int index = searchResult < 0 ? -searchResult - 1 : searchResult;
    System.arraycopy(sortedSamples, index, sortedSamples, index + 1, keptCount - index);
    sortedSamples[index] = value;
    samples[ringIndex] = value;
    sampleCount++;
  }

  boolean isEmpty() {
    return sampleCount == 0;
  }

  /** Returns the lower median, or 0 without samples. */
  double getMedian() {
    return getPercentile(50);
  }

  /** Returns the 85th percentile, or 0 without samples. */
  double getUpperQuantile() {
    return getPercentile(85);
  }

  private double getPercentile(int percent) {
    return isEmpty()
        ? 0
        : sortedSamples[((int) Math.min(sampleCount, CAPACITY) - 1) * percent / 100];
  }
}
