package dev.millrace.coordinator.core.scheduler;

import java.util.Arrays;

/** Quantiles of the latest samples of one quantity. */
final class SampleWindow {
  private static final int CAPACITY = 31;

  private final double[] samples = new double[CAPACITY];
  private long sampleCount;
  private long sortedSampleCount;
  private double median;
  private double upperQuantile;

  void addSample(double value) {
    samples[(int) (sampleCount++ % CAPACITY)] = value;
  }

  boolean isEmpty() {
    return sampleCount == 0;
  }

  boolean isFull() {
    return sampleCount >= CAPACITY;
  }

  /** Returns the lower median, or 0 without samples. */
  double getMedian() {
    sortSamples();
    return median;
  }

  /** Returns the 85th percentile, or 0 without samples. */
  double getUpperQuantile() {
    sortSamples();
    return upperQuantile;
  }

  private void sortSamples() {
    if (sortedSampleCount != sampleCount) {
      sortedSampleCount = sampleCount;
      double[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, CAPACITY));
      Arrays.sort(sorted);
      median = sorted[(sorted.length - 1) / 2];
      upperQuantile = sorted[(sorted.length - 1) * 85 / 100];
    }
  }
}
