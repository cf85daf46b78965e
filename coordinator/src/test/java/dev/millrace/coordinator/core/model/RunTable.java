package dev.millrace.coordinator.core.model;

import dev.millrace.coordinator.core.view.AttemptCounts;
import dev.millrace.coordinator.core.view.JobStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Prints the times of an experiment's seeds, relative to the median of its first row. */
final class RunTable {
  private final String workload;
  private final int seedCount;
  private double healthyMillis;

  RunTable(String workload, int seedCount) {
    this.workload = workload;
    this.seedCount = seedCount;
  }

  void printRow(String faults, IntFunction<JobStatus> runner) {
    List<JobStatus> runs =
        IntStream.range(0, seedCount)
            .parallel()
            .mapToObj(runner)
            .sorted(Comparator.comparingLong(run -> run.summary().elapsedMillis()))
            .toList();
    double medianMillis = (double) runs.get(seedCount / 2).summary().elapsedMillis();
    double worstMillis = (double) runs.getLast().summary().elapsedMillis();
    healthyMillis = healthyMillis == 0 ? medianMillis : healthyMillis;
    System.out.printf(
        Locale.ROOT,
        "%-12s %-20s median %5.1f s (%.2fx), worst %5.1f s (%.2fx, %s), backup work %.1f%%, %.0f backups, %.0f reruns, %.0f preempted%n",
        workload,
        faults,
        medianMillis / 1000,
        medianMillis / healthyMillis,
        worstMillis / 1000,
        worstMillis / healthyMillis,
        runs.getLast().summary().id(),
        runs.stream()
            .mapToDouble(
                run ->
                    100.0
                        * (double) run.attempts().backupSlotMillis()
                        / (double) run.attempts().slotMillis())
            .average()
            .orElseThrow(),
        computeMean(runs, AttemptCounts::backups),
        computeMean(runs, AttemptCounts::reruns),
        computeMean(runs, AttemptCounts::preempted));
  }

  private static double computeMean(List<JobStatus> runs, ToLongFunction<AttemptCounts> count) {
    return runs.stream().map(JobStatus::attempts).mapToLong(count).average().orElseThrow();
  }
}
