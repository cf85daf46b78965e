package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.scheduling.Scheduler;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.JobKey;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Fails a job that exhausts what all jobs share, storage or this heap, or whose files are lost. */
public final class ResourceMonitor {
  private static final long HEAP_CHECK_INTERVAL_MILLIS = 200;

  /** After this time without a report, a job no longer counts as filling storage. */
  private static final long OVERFLOW_EXPIRY_MILLIS = 3_600_000;

  private final CoreConfig config;
  private final LogicalClock clock;
  private final JobRegistry registry;
  private final Scheduler scheduler;
  private final Map<JobKey, StorageOverflow> overflows = new LinkedHashMap<>();
  private long nextHeapCheckMillis;

  public ResourceMonitor(
      CoreConfig config, LogicalClock clock, JobRegistry registry, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.config = config;
    this.clock = clock;
    this.registry = registry;
  }

  /** Admission cannot foresee the size of task results, such as their counters. */
  public void onTick() {
    if (clock.getActiveMillis() < nextHeapCheckMillis) {
      return;
    }
    nextHeapCheckMillis = clock.getActiveMillis() + HEAP_CHECK_INTERVAL_MILLIS;
    List<JobDriver> drivers = listRunningDrivers();
    if (drivers.stream().mapToLong(driver -> driver.ledger.estimateHeapBytes()).sum()
        > config.getMaxResultBytes()) {
      JobDriver largest =
          Collections.max(
              drivers, Comparator.comparingLong(driver -> driver.ledger.estimateResultBytes()));
      largest.onFailure(
          "The results of the job's tasks take "
              + (largest.ledger.estimateResultBytes() >> 20)
              + " MiB, which exhausts the coordinator's heap; use fewer counters, tasks or output files, or a larger heap");
    }
  }

  /** Of the jobs that fill storage, fails the one with the most bytes. The others wait for it. */
  public void onStorageOverflow(JobKey job, AttemptFailure failure) {
    long nowMillis = clock.getActiveMillis();
    overflows
        .entrySet()
        .removeIf(
            entry ->
                registry.findRunningDriver(entry.getKey()) == null
                    || nowMillis - entry.getValue().lastMillis > OVERFLOW_EXPIRY_MILLIS);
    JobDriver driver = registry.findRunningDriver(job);
    Job scheduled = scheduler.findJob(job).orElse(null);
    if (driver == null || scheduled == null) {
      return;
    }
    int winnerCount = driver.ledger.getWinners(driver.ledger.getOutputKind()).getWinnerCount();
    StorageOverflow previous = overflows.get(job);
    StorageOverflow overflow =
        previous == null
                || (!failure.getReservingPath().isEmpty() && previous.winnerCount != winnerCount)
            ? new StorageOverflow(nowMillis, winnerCount, failure)
            : previous;
    overflows.put(job, overflow);
    overflow.addReport(
        nowMillis, failure, () -> listWritingAttempts(job, failure.getReservingPath()));
    if (overflow.isSweeping) {
      return;
    }
    overflow.isSweeping = true;
    scheduler.abandonStorageReplicas(scheduled);
    new AttemptFileSweeper(driver.storage, scheduled)
        .sweepFiles(
            hasDeleted -> {
              overflow.isSweeping = false;
              if (hasDeleted) {
                overflows.remove(job);
              } else if (overflow.equals(overflows.get(job))
                  && driver.equals(registry.findRunningDriver(job))) {
                failIfLargest(driver, overflow);
              }
            });
  }

  private void failIfLargest(JobDriver driver, StorageOverflow overflow) {
    long stagedBytes = overflow.largest.getOverflowingStagedBytes();
    if (overflow.lastMillis - overflow.firstMillis >= StorageOverflow.MIN_DURATION_MILLIS
        && !overflow.mayBeDueToReservations()
        && overflows.values().stream()
            .allMatch(other -> other.largest.getOverflowingStagedBytes() <= stagedBytes)) {
      overflows.clear();
      driver.failAndFreeSpace(
          StorageOverflow.describeOverflow(stagedBytes, overflow.largest.getMessage()));
    }
  }

  /**
   * Returns the running output attempts of {@code job}, and of all jobs that write below {@code
   * hdfsPath}.
   */
  private List<Attempt> listWritingAttempts(JobKey job, String hdfsPath) {
    String prefix = hdfsPath.endsWith("/") ? hdfsPath : hdfsPath + "/";
    return listRunningDrivers().stream()
        .map(driver -> driver.ledger)
        .filter(
            ledger ->
                ledger.getKey().equals(job)
                    || ledger
                        .getPlan()
                        .getOutputUri()
                        .replaceFirst("^hdfs://[^/]*", "")
                        .startsWith(prefix))
        .flatMap(ledger -> scheduler.findJob(ledger.getKey()).stream())
        .map(AttemptFileSweeper::getOutputStage)
        .flatMap(stage -> stage.getRunning().stream())
        .toList();
  }

  public void onArtifactLost(String sha256) {
    for (JobDriver driver : listRunningDrivers()) {
      driver.ledger.getRequest().getProgram().getArtifactsList().stream()
          .filter(artifact -> artifact.getSha256().equals(sha256))
          .findFirst()
          .ifPresent(
              artifact ->
                  driver.onFailure(
                      "The job's file "
                          + artifact.getName()
                          + " is missing or corrupt in the coordinator's state directory; submit the job again"));
    }
  }

  private List<JobDriver> listRunningDrivers() {
    return registry.getDrivers().stream()
        .filter(driver -> registry.findRunningDriver(driver.ledger.getKey()) != null)
        .toList();
  }
}
