package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.TaskKind;
import java.util.Set;

/**
 * Starts backup attempts by cause and time left.
 *
 * <p>An attempt's current step (map, fetch or reduce) is compared with its peers' at equal size, so
 * a task that is merely large gets no backup, and neither does a reducer that waits for others. A
 * slow attempt gets a backup only if a new attempt would finish sooner.
 */
final class Speculator {
  private static final double SLOW_FACTOR = 3;
  private static final double PERSISTENT_SLOW_FACTOR = 1.8;
  private static final double RECOVERED_FACTOR = 1.5;

  /** In a stage's last wave a backup delays no other task, so a smaller slowdown justifies it. */
  private static final double LAST_WAVE_SLOW_FACTOR = 2;

  /** A delay below this is scheduling noise, however short the tasks are. */
  private static final long MIN_DELAY_MILLIS = 750;

  private static final long MIN_PROCESS_SILENCE_MILLIS = 2_500;
  private static final double LAST_REDUCERS_FINISHED_FRACTION = 0.9;
  private static final int MIN_BACKUP_BUDGET = 2;
  private static final double BACKUP_SLOT_FRACTION = 0.15;
  private static final int MIN_TOTAL_BACKUPS = 4;
  private static final double TOTAL_BACKUP_FRACTION = 0.15;
  private static final int MAX_CONCURRENT_ATTEMPTS = 3;
  private static final int SPEED_WINDOWS_PER_TASK = 8;
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final LogicalClock clock;
  private final WorkerPool workers;
  private final AttemptTracker attempts;
  private final SlowSourceDetector slowSources;

  Speculator(
      LogicalClock clock,
      WorkerPool workers,
      LivenessMonitor liveness,
      AttemptTracker attempts,
      OutputTracker outputs) {
    this.clock = clock;
    this.workers = workers;
    this.attempts = attempts;
    slowSources = new SlowSourceDetector(clock, workers, liveness, outputs);
  }

  /** Records a running attempt's heartbeat, and judges the attempt by it. */
  void onProgress(Attempt attempt, AttemptProgress report) {
    Job job = attempt.job;
    long nowMillis = clock.getActiveMillis();
    if (attempt.progress == null) {
      attempt.progress = new ProgressMeter(attempt.startMillis);
    }
    ProgressMeter meter = attempt.progress;
    long intervalMillis = nowMillis - meter.getLastReportMillis();
    boolean measured =
        meter.recordProgress(
            report,
            job.maps.tasks.size(),
            getStepModel(attempt).getTypicalMillis() / SPEED_WINDOWS_PER_TASK,
            nowMillis);
    if (isFetching(attempt)
        && (report.getPhase() == AttemptPhase.REDUCING
            || report.getPhase() == AttemptPhase.FINISHING)) {
      finishFetchStep(attempt, meter.getSizeBytes(), nowMillis);
    }
    if (isFetching(attempt) && slowSources.judgeFetch(attempt, report, intervalMillis)) {
      attempt.excludedMillis += intervalMillis;
      meter.restartMeasurement(nowMillis);
      return;
    }
    if (measured && attempt.worker.problem == null && !attempt.straggling) {
      getStepModel(attempt)
          .addProjection(
              Math.max(
                  meter.getPhaseMillis(),
                  (double) attempt.computeStepMillis(nowMillis)
                      + meter.estimateRemainingMillis(nowMillis)),
              getSizeBytes(attempt, meter));
    }
    if (job.hasBackupsEnabled()) {
      judgeAttempt(attempt, meter, nowMillis);
      if (isLastReducerOverdue(attempt, meter, nowMillis)) {
        attempt.straggling = true;
        requestBackup(attempt.task);
      }
    }
  }

  /** Learns from a running attempt that has just reported success. */
  void onSuccess(Attempt attempt, AttemptEnded ended) {
    long nowMillis = clock.getActiveMillis();
    boolean isMap = attempt.task.stage.kind == TaskKind.MAP;
    long sizeBytes = attempt.task.inputBytes;
    long durationMillis =
        attempt.adopted ? ended.getElapsedMillis() : attempt.computeStepMillis(nowMillis);
    if (!isMap) {
      AttemptResult result = ended.getResult();
      sizeBytes =
          attempt.job.ledger.estimateStoredBytes(result.getReduce().getConsumed().getByteCount());
      durationMillis =
          ended.getElapsedMillis()
              - (result.getPhaseNanosOrDefault("startup", 0)
                      + result.getPhaseNanosOrDefault("fetch", 0))
                  / NANOS_PER_MILLI;
      if (isFetching(attempt)) {
        finishFetchStep(attempt, sizeBytes, nowMillis - durationMillis);
      }
    }
    DurationModel durations = attempt.task.stage.durations;
    double expectedMillis = durations.estimateMillis(sizeBytes, attempt.cold);
    double slowdown =
        expectedMillis == 0 ? RECOVERED_FACTOR : (double) durationMillis / expectedMillis;
    if (slowdown < RECOVERED_FACTOR) {
      clearSlowness(attempt, slowdown);
    } else if (durationMillis > expectedMillis + MIN_DELAY_MILLIS
        && !attempt.cold
        && !attempt.isRemoteAmongLocal()
        && attempt.job.hasBackupsEnabled()) {
      // A slow disk lengthens only part of an attempt, so a smaller factor counts if it repeats.
      if (slowdown > SLOW_FACTOR
          || Math.min(slowdown, attempt.worker.slowdown) > PERSISTENT_SLOW_FACTOR) {
        markSlow(attempt, slowdown);
      }
      attempt.worker.slowdown = slowdown;
    }
    if (attempt.worker.problem == null) {
      durations.addFinishedStep(durationMillis, sizeBytes, attempt.cold);
    }
  }

  /** Races the attempts of a worker that has stopped answering, and replaces its outputs. */
  void onSilence(Worker worker) {
    for (Attempt attempt : worker.attempts) {
      if (attempt.isRunning()
          && attempt.job.hasBackupsEnabled()
          && isSilenceSignificant(worker, attempt.job)) {
        requestBackup(attempt.task);
      }
    }
    replaceOutputs(worker);
  }

  /** Replaces the outputs of very slow workers before reducers have to wait for them. */
  void relocateOutputsOfSlowWorkers() {
    for (Worker worker : workers.getWorkersWithProblem()) {
      if (worker.isVerySlow()
          || (worker.problem == Worker.Problem.SLOW_SHUFFLE
              && worker.participants.stream().anyMatch(holder -> holder.slowTransfers))) {
        replaceOutputs(worker);
      }
    }
  }

  private void replaceOutputs(Worker worker) {
    for (Participant holder : worker.participants) {
      Job job = holder.job;
      if (!job.hasBackupsEnabled()
          || (worker.silent ? !isSilenceSignificant(worker, job) : job.maps.winners.isComplete())) {
        continue;
      }
      // While maps are queued anyway, postponing reruns in case the worker recovers costs nothing.
      slowSources.replaceOutputs(holder, job.maps.pending.size() < workers.getSlotCount());
    }
  }

  /** One silent process on a live host is more often starved of CPU than dead. */
  private boolean isSilenceSignificant(Worker worker, Job job) {
    long silenceMillis = clock.getActiveMillis() - worker.lastHeardMillis;
    long fetchMillis = job.fetchDurations.getTypicalMillis();
    return workers.hosts.getFailureDomain(worker).stream().allMatch(peer -> peer.silent)
        ? silenceMillis > fetchMillis / 3
        : silenceMillis > Math.max(MIN_PROCESS_SILENCE_MILLIS, fetchMillis);
  }

  private void finishFetchStep(Attempt reducer, long sizeBytes, long endMillis) {
    if (!reducer.adopted && reducer.worker.problem == null) {
      reducer.job.fetchDurations.addFinishedStep(
          reducer.computeStepMillis(endMillis), sizeBytes, reducer.cold);
    }
    reducer.excludedMillis = endMillis - reducer.startMillis;
    attempts.finishFetching(reducer);
  }

  private void judgeAttempt(Attempt attempt, ProgressMeter meter, long nowMillis) {
    long sizeBytes = getSizeBytes(attempt, meter);
    double expectedMillis = getStepModel(attempt).estimateMillis(sizeBytes, attempt.cold);
    if (expectedMillis == 0) {
      return;
    }
    double stepMillis = (double) attempt.computeStepMillis(nowMillis);
    double remainingMillis = meter.estimateRemainingMillis(nowMillis);
    if (meter.getPhase() == AttemptPhase.STARTING) {
      remainingMillis += expectedMillis;
    }
    double slowdown =
        Math.max(meter.getPhaseMillis(), stepMillis + remainingMillis) / expectedMillis;
    if (slowdown < RECOVERED_FACTOR && meter.getPhase() == attempt.slowPhase) {
      clearSlowness(attempt, slowdown);
    }
    Stage stage = attempt.task.stage;
    boolean lastWave = stage.pending.size() < stage.running.size();
    if (slowdown < (lastWave ? LAST_WAVE_SLOW_FACTOR : SLOW_FACTOR)
        || stepMillis < MIN_DELAY_MILLIS + meter.getFraction() * expectedMillis) {
      return;
    }
    if (slowdown >= SLOW_FACTOR && meter.getPhase() != AttemptPhase.STARTING) {
      attempt.slowPhase = meter.getPhase();
      markSlow(attempt, slowdown);
    }
    // A backup must repeat the steps up to this one; the later steps cost both attempts the same.
    double backupMillis = getStepModel(attempt).estimateMillis(sizeBytes, false);
    if (attempt.task.stage.kind == TaskKind.REDUCE && !isFetching(attempt)) {
      backupMillis += attempt.job.fetchDurations.estimateMillis(sizeBytes, false);
    }
    if (remainingMillis > backupMillis && !isInputSlow(attempt)) {
      attempt.straggling = true;
      requestBackup(attempt.task);
    }
  }

  /**
   * A backup of a map that reads from unhealthy hosts would only compete for their bandwidth,
   * unless it can run on one whose only fault is its link.
   */
  private boolean isInputSlow(Attempt attempt) {
    return attempt.isRemoteAmongLocal()
        && attempt.worker.problem == null
        && !attempt.cold
        && workers.hosts.hasOnlyUnhealthyReplicas(attempt.task.hosts)
        && !workers.hosts.canMapLocally(attempt.task.hosts);
  }

  /** Finds a reducer that is too slow overall although none of its steps is slow enough alone. */
  private static boolean isLastReducerOverdue(
      Attempt attempt, ProgressMeter meter, long nowMillis) {
    Stage stage = attempt.task.stage;
    if (stage.kind != TaskKind.REDUCE
        || stage.winners.getWinnerCount() < LAST_REDUCERS_FINISHED_FRACTION * stage.tasks.size()) {
      return false;
    }
    double expectedMillis =
        attempt.job.fetchDurations.estimateMillis(meter.getSizeBytes(), false)
            + stage.durations.estimateMillis(meter.getSizeBytes(), false);
    return nowMillis - Math.max(attempt.startMillis, attempt.job.lastOutputMillis)
        > Math.max(RECOVERED_FACTOR * expectedMillis, expectedMillis + MIN_DELAY_MILLIS);
  }

  private void markSlow(Attempt attempt, double slowdown) {
    if (attempt.isRemoteAmongLocal()) {
      return; // A remote read among local ones says nothing about the worker.
    }
    attempt.worker.slowdown = slowdown;
    workers.reportSlowness(attempt.participant, getProblem(attempt));
  }

  private static Worker.Problem getProblem(Attempt attempt) {
    return isFetching(attempt) ? Worker.Problem.SLOW_SHUFFLE : Worker.Problem.SLOW;
  }

  private void clearSlowness(Attempt attempt, double slowdown) {
    Worker worker = attempt.worker;
    Worker.Problem problem = getProblem(attempt);
    // Another job's tasks may not use the resource that is slow.
    if (attempt.participant.findings.remove(problem) || !worker.hasFinding(problem)) {
      worker.slowdown = Math.max(slowdown, 1);
      workers.clearProblem(worker, problem);
    }
  }

  private void requestBackup(Task task) {
    Set<Task> backedUp = task.stage.backedUpTasks;
    boolean withinBudget =
        backedUp.contains(task)
            || backedUp.size()
                < Math.max(MIN_BACKUP_BUDGET, BACKUP_SLOT_FRACTION * workers.getSlotCount());
    boolean withinTotal =
        task.stage.backupCount
            < MIN_TOTAL_BACKUPS + TOTAL_BACKUP_FRACTION * task.stage.tasks.size();
    if (withinBudget
        && withinTotal
        && !task.anchored
        && !task.backupRequested
        && task.running.size() < Math.min(MAX_CONCURRENT_ATTEMPTS, workers.getWorkerCount())
        && task.running.stream().allMatch(attempt -> attempt.straggling || attempt.worker.silent)) {
      task.stage.backupCount++;
      task.backupRequested = true;
      task.nextReason = AttemptReason.BACKUP;
      task.running.forEach(attempt -> task.avoidWorker(attempt.worker));
      attempts.refreshTask(task);
    }
  }

  private static DurationModel getStepModel(Attempt attempt) {
    return isFetching(attempt) ? attempt.job.fetchDurations : attempt.task.stage.durations;
  }

  private static long getSizeBytes(Attempt attempt, ProgressMeter meter) {
    return attempt.task.stage.kind == TaskKind.MAP ? attempt.task.inputBytes : meter.getSizeBytes();
  }

  private static boolean isFetching(Attempt attempt) {
    return attempt.job.fetchingReducers.contains(attempt);
  }
}
