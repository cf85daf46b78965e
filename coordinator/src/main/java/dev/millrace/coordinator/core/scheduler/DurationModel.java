package dev.millrace.coordinator.core.scheduler;

/** Estimates how long an attempt of one stage takes on a healthy worker. */
final class DurationModel {
  /** Durations, and the sizes of the tasks that they belong to. */
  private static final class Samples {
    private final SampleWindow millis = new SampleWindow();
    private final SampleWindow bytes = new SampleWindow();

    private void addSample(double durationMillis, long sizeBytes) {
      millis.addSample(durationMillis);
      if (sizeBytes > 0) {
        bytes.addSample((double) sizeBytes);
      }
    }
  }

  private final Samples warm = new Samples();
  private final Samples cold = new Samples();

  /** Extrapolated from running attempts; used until one finishes. */
  private final Samples projected = new Samples();

  void addFinishedAttempt(long durationMillis, long sizeBytes, boolean wasCold) {
    (wasCold ? cold : warm).addSample((double) durationMillis, sizeBytes);
  }

  void addProjection(double durationMillis, long sizeBytes) {
    projected.addSample(durationMillis, sizeBytes);
  }

  /** Returns the median duration, or 0 if nothing is known yet. */
  long getTypicalMillis() {
    return (long) selectSamples(false).millis.getMedian();
  }

  /** Returns the expected duration of a task of {@code sizeBytes}, or NaN if nothing is known. */
  double estimateMillis(long sizeBytes, boolean isCold) {
    Samples samples = selectSamples(isCold);
    if (samples.millis.isEmpty()) {
      return Double.NaN;
    }
    // A smaller task is not expected to be faster, because part of the duration is fixed.
    double sizeFactor =
        samples.bytes.isEmpty() ? 1 : Math.max(1, (double) sizeBytes / samples.bytes.getMedian());
    return Math.max(1, samples.millis.getMedian()) * sizeFactor;
  }

  private Samples selectSamples(boolean isCold) {
    if (!cold.millis.isEmpty()
        && (warm.millis.isEmpty()
            || (isCold && cold.millis.getMedian() > warm.millis.getMedian()))) {
      return cold;
    }
    return warm.millis.isEmpty() ? projected : warm;
  }
}
