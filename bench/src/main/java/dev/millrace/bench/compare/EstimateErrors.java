package dev.millrace.bench.compare;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.view.JobSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the end that was estimated at each job's midpoint with its actual end. */
final class EstimateErrors {
  private static final double TOLERANCE_PERCENT = 20;

  private final Map<String, List<JobSummary>> samplesByJobId = new HashMap<>();

  void addSamples(List<JobSummary> jobs) {
    for (JobSummary job : jobs) {
      if (!job.state().isTerminal()) {
        samplesByJobId.computeIfAbsent(job.id(), _ -> new ArrayList<>()).add(job);
      }
    }
  }

  /**
   * An error is relative to the job's duration, and positive if the job ended before its estimate.
   */
  String formatErrors(List<JobSummary> endedJobs) {
    List<Map.Entry<String, Double>> errors = new ArrayList<>();
    int sampledCount = 0;
    int inRangeCount = 0;
    for (JobSummary job : endedJobs) {
      JobSummary sample = findMidpointSample(job);
      sampledCount += sample == null ? 0 : 1;
      if (sample != null && sample.estimatedEndEpochMillis() != null) {
        long endMillis = job.submitEpochMillis() + job.elapsedMillis();
        errors.add(
            Map.entry(
                job.name(),
                100.0
                    * (double) (sample.estimatedEndEpochMillis() - endMillis)
                    / (double) job.elapsedMillis()));
        if (requireNonNull(sample.earliestEndEpochMillis()) <= endMillis
            && endMillis <= requireNonNull(sample.latestEndEpochMillis())) {
          inRangeCount++;
        }
      }
    }
    return String.format(
        Locale.ROOT,
        "%d ended, %d listed near the midpoint, %d with an estimate, %d within %.0f%%, %d in their range. Errors: %s",
        endedJobs.size(),
        sampledCount,
        errors.size(),
        errors.stream().filter(error -> Math.abs(error.getValue()) <= TOLERANCE_PERCENT).count(),
        TOLERANCE_PERCENT,
        inRangeCount,
        errors.stream()
            .sorted(Map.Entry.comparingByValue())
            .map(
                error -> String.format(Locale.ROOT, "%s %+.0f%%", error.getKey(), error.getValue()))
            .collect(Collectors.joining(", ")));
  }

  /** Returns the sample nearest to the midpoint, or null if none is in the job's middle half. */
  private @Nullable JobSummary findMidpointSample(JobSummary job) {
    ToLongFunction<JobSummary> getDistanceMillis =
        sample -> Math.abs(sample.elapsedMillis() - job.elapsedMillis() / 2);
    return samplesByJobId.getOrDefault(job.id(), List.of()).stream()
        .filter(sample -> getDistanceMillis.applyAsLong(sample) <= job.elapsedMillis() / 4)
        .min(Comparator.comparingLong(getDistanceMillis))
        .orElse(null);
  }
}
