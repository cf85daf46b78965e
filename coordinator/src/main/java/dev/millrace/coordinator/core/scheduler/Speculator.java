package dev.millrace.coordinator.core.scheduler;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.TaskKind;
import java.util.Set;

/**
 * Starts backup attempts by cause and time left.
 *
 * <p>An attempt is compared with its peers at equal size, so a task that is merely large gets no
 * backup. A slow attempt gets one only if a new attempt would finish sooner.
 */
final class Speculator {
  private static final double SLOW_FACTOR = 3;
  private static final double RECOVERED_FACTOR = 2;

  /** A delay below this is scheduling noise, however short the tasks are. */
  private static final long MIN_DELAY_MILLIS = 750;

  private static final int MIN_BACKUP_BUDGET = 2;
  private static final double BACKUP_SLOT_FRACTION = 0.15;
  private static final double MAX_SUSPECT_FRACTION = 0.2;
  private static final int MAX_CONCURRENT_ATTEMPTS = 3;
  private static final int SPEED_WINDOWS_PER_TASK = 8;

  private final LogicalClock clock;
  private final WorkerPool workers;
  private final AttemptTracker attempts;
  private final SlowSourceDetector slowSources;

  Speculator(
      LogicalClock clock, WorkerPool workers, AttemptTracker attempts, OutputTracker outputs) {
    this.clock = clock;
    this.workers = workers;
    this.attempts = attempts;
    slowSources = new SlowSourceDetector(clock, workers, outputs);
  }

  /** Judges a running attempt by a heartbeat. */
  void onProgress(Attempt attempt, AttemptProgress report) {
    Job job = attempt.job;
    DurationModel durations = attempt.task.stage.durations;
    long nowMillis = clock.getActiveMillis();
    if (attempt.progress == null) {
      attempt.progress = new ProgressMeter(attempt.startMillis);
    }
    ProgressMeter meter = attempt.progress;
    boolean measured =
        meter.recordProgress(
            report,
            job.maps.tasks.size(),
            durations.getTypicalMillis() / SPEED_WINDOWS_PER_TASK,
            nowMillis);
    if (job.fetchingReducers.contains(attempt)) {
      boolean sourceIsSlow = isEnabled(job) && slowSources.judgeSources(attempt, report);
      if (sourceIsSlow || job.countAwaitedMaps() > 0) {
        meter.restartMeasurement(nowMillis);
        return;
      }
    }
    if (measured && attempt.worker.problem == null) {
      durations.addProjection(
          Math.max(
              meter.getPhaseMillis(),
              (double) computeBusyMillis(attempt)
                  + (1 - meter.getFraction()) * meter.getPhaseMillis()),
          getSizeBytes(attempt));
    }
    if (isEnabled(job)) {
      judgeAttempt(attempt, meter);
    }
  }

  /** Learns from a running attempt that has just reported success. */
  void onSuccess(Attempt attempt, AttemptEnded ended) {
    if (attempt.adopted && attempt.task.stage.kind == TaskKind.REDUCE) {
      return; // It is unknown how long it waited for maps.
    }
    DurationModel durations = attempt.task.stage.durations;
    boolean isMap = attempt.task.stage.kind == TaskKind.MAP;
    long sizeBytes =
        isMap
            ? attempt.task.inputBytes
            : ended.getResult().getReduce().getConsumed().getByteCount();
    long durationMillis = attempt.adopted ? ended.getElapsedMillis() : computeBusyMillis(attempt);
    double expectedMillis = durations.estimateMillis(sizeBytes, attempt.cold);
    double slowdown = (double) durationMillis / expectedMillis;
    if (slowdown > SLOW_FACTOR && durationMillis > expectedMillis + MIN_DELAY_MILLIS) {
      if (isMap && !attempt.cold && isEnabled(attempt.job)) {
        markSlow(attempt.worker, slowdown);
      }
    } else if (slowdown < RECOVERED_FACTOR) {
      attempt.worker.slowdown = Math.max(slowdown, 1);
      workers.clearProblem(attempt.worker, Worker.Problem.SLOW);
    }
    if (attempt.worker.problem == null) {
      durations.addFinishedAttempt(durationMillis, sizeBytes, attempt.cold);
    }
  }

  /** Races the attempts of a worker that has stopped answering, and recomputes its outputs. */
  void onSilence(Worker worker) {
    for (Attempt attempt : worker.attempts) {
      if (attempt.isRunning() && isEnabled(attempt.job)) {
        requestBackup(attempt.task);
      }
    }
    for (Participant holder : worker.participants) {
      // While maps are queued anyway, waiting for the worker's return or timeout costs nothing.
      if (isEnabled(holder.job) && holder.job.maps.pending.size() < workers.getSlotCount()) {
        slowSources.relocateOutputs(holder);
      }
    }
  }

  private void judgeAttempt(Attempt attempt, ProgressMeter meter) {
    DurationModel durations = attempt.task.stage.durations;
    double expectedMillis = durations.estimateMillis(getSizeBytes(attempt), attempt.cold);
    double busyMillis = (double) computeBusyMillis(attempt);
    if (Double.isNaN(expectedMillis)
        || busyMillis < MIN_DELAY_MILLIS + meter.getFraction() * expectedMillis) {
      return;
    }
    double phaseMillis = Double.isNaN(meter.getPhaseMillis()) ? 0 : meter.getPhaseMillis();
    // An attempt that reports no progress is expected to stay stalled for as long again.
    double stalledMillis = (double) (clock.getActiveMillis() - meter.getLastAdvanceMillis());
    double remainingMillis = Math.max((1 - meter.getFraction()) * phaseMillis, stalledMillis);
    double slowdown = Math.max(phaseMillis, busyMillis + remainingMillis) / expectedMillis;
    if (slowdown < SLOW_FACTOR) {
      return;
    }
    if (meter.getPhase() != AttemptPhase.STARTING) {
      markSlow(attempt.worker, slowdown);
    }
    if (remainingMillis
        > durations.estimateMillis(
            getSizeBytes(attempt), attempt.task.stage.kind == TaskKind.REDUCE)) {
      attempt.straggling = true;
      requestBackup(attempt.task);
    }
  }

  private void markSlow(Worker worker, double slowdown) {
    worker.slowdown = slowdown;
    boolean withinLimit =
        workers.getSuspectCount() < MAX_SUSPECT_FRACTION * workers.getWorkerCount()
            && workers.getHealthyCount() > 1;
    if (worker.problem == Worker.Problem.SLOW || (worker.problem == null && withinLimit)) {
      workers.reportProblem(worker, Worker.Problem.SLOW);
    }
  }

  private void requestBackup(Task task) {
    Set<Task> backedUp = task.stage.backedUpTasks;
    boolean withinBudget =
        backedUp.contains(task)
            || backedUp.size()
                < Math.max(MIN_BACKUP_BUDGET, BACKUP_SLOT_FRACTION * workers.getSlotCount());
    if (withinBudget
        && !task.backupRequested
        && task.running.size() < Math.min(MAX_CONCURRENT_ATTEMPTS, workers.getWorkerCount())
        && task.running.stream().allMatch(attempt -> attempt.straggling || attempt.worker.silent)) {
      task.backupRequested = true;
      task.nextReason = AttemptReason.BACKUP;
      task.running.forEach(attempt -> task.avoidWorker(attempt.worker));
      attempts.refreshTask(task);
    }
  }

  /** Returns the attempt's age, without the time for which a reducer had to wait for maps. */
  private long computeBusyMillis(Attempt attempt) {
    long startMillis =
        attempt.task.stage.kind == TaskKind.MAP
            ? attempt.startMillis
            : Math.max(attempt.startMillis, attempt.job.lastOutputMillis);
    return clock.getActiveMillis() - startMillis;
  }

  private static long getSizeBytes(Attempt attempt) {
    return attempt.task.stage.kind == TaskKind.MAP
        ? attempt.task.inputBytes
        : requireNonNull(attempt.progress).getSizeBytes();
  }

  private static boolean isEnabled(Job job) {
    return job.ledger.getRequest().getBackupsEnabled();
  }
}
