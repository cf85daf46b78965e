package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.state.LogicalClock;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Holds back recovered jobs until the workers have registered, so that a new leader repeats neither
 * running nor finished tasks.
 *
 * <p>Unfinished tasks are released when registrations stop arriving. Finished maps, whose rerun
 * would be pure waste, wait longer if a worker that the log names is still absent.
 */
final class FailoverGrace {
  private static final long QUIET_MILLIS = 600;
  private static final long ABSENT_WORKER_QUIET_MILLIS = 3_000;

  private final CoreConfig config;
  private final LogicalClock clock;
  private final AttemptTracker attempts;
  private final JobQueue queue;
  private final Set<Job> heldJobs = new LinkedHashSet<>();
  private final Set<String> absentWorkerIds = new HashSet<>();
  private int returnedWorkerCount;
  private long startMillis = Long.MAX_VALUE;
  private long lastRegistrationMillis = -1;

  FailoverGrace(CoreConfig config, LogicalClock clock, AttemptTracker attempts, JobQueue queue) {
    this.config = config;
    this.clock = clock;
    this.attempts = attempts;
    this.queue = queue;
  }

  void holdJob(Job job) {
    job.hold = Job.Hold.ALL_TASKS;
    heldJobs.add(job);
    job.timeline.getInheritedWinners().forEach(winner -> absentWorkerIds.add(winner.workerId()));
  }

  void removeJob(Job job) {
    heldJobs.remove(job);
  }

  void onRegistration(Worker worker) {
    lastRegistrationMillis = clock.getActiveMillis();
    returnedWorkerCount += absentWorkerIds.remove(worker.id) ? 1 : 0;
  }

  void releaseJobs() {
    startMillis = Math.min(startMillis, clock.getActiveMillis());
    if (heldJobs.isEmpty() || lastRegistrationMillis < 0) {
      return;
    }
    long quietMillis = clock.getActiveMillis() - lastRegistrationMillis;
    boolean settled = quietMillis >= QUIET_MILLIS && returnedWorkerCount >= absentWorkerIds.size();
    if ((settled && (absentWorkerIds.isEmpty() || quietMillis >= ABSENT_WORKER_QUIET_MILLIS))
        || clock.getActiveMillis() - startMillis >= config.workerTimeoutMillis()) {
      for (Job job : heldJobs) {
        setHold(job, Job.Hold.NONE);
        job.maps.tasks.stream().filter(Task::needsResult).forEach(attempts::refreshTask);
      }
      heldJobs.clear();
      absentWorkerIds.clear();
    } else if (settled) {
      heldJobs.forEach(job -> setHold(job, Job.Hold.FINISHED_MAPS));
    }
  }

  private void setHold(Job job, Job.Hold hold) {
    job.hold = hold;
    queue.markChanged(job);
  }
}
