package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.state.DurableState;
import dev.millrace.coordinator.core.state.HeapEstimates;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.JobKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the next stage of a pipeline fits beside the other active jobs. A logged stage
 * that exhausted the heap would also stop every successor.
 */
final class StageAdmission {
  private final CoreConfig config;
  private final DurableState state;

  /** The next stages that wait for other jobs, by the key of the finished stage. */
  private final Map<JobKey, JobPlan> waitingPlans = new HashMap<>();

  StageAdmission(CoreConfig config, DurableState state) {
    this.config = config;
    this.state = state;
  }

  /** Registers {@code plan} as waiting, if it does not fit but another job can still make room. */
  boolean tryDeferStage(JobLedger finished, JobPlan plan) {
    waitingPlans.remove(finished.getKey());
    if (!fitsBeside(finished, plan, List.of())
        || canStart(finished, plan)
        || listOtherJobs(finished).stream().noneMatch(this::canContinue)) {
      return false;
    }
    waitingPlans.put(finished.getKey(), plan);
    return true;
  }

  void removeJob(JobKey key) {
    waitingPlans.remove(key);
  }

  boolean isWaiting(JobKey key) {
    return waitingPlans.containsKey(key);
  }

  /** Returns why a stage that was not deferred cannot start, or null if it can. */
  @Nullable String findExcess(JobLedger finished, JobPlan plan) {
    boolean fitsAlone = fitsBeside(finished, plan, List.of());
    return fitsAlone && canStart(finished, plan)
        ? null
        : "The next stage has "
            + plan.getSplitsCount()
            + " maps and "
            + plan.getReducerCount()
            + " reducers, more than the coordinator allows"
            + (fitsAlone ? " beside the other pipelines, which all wait for this one" : "")
            + "; use a larger split size or fewer reducers";
  }

  static long countTasks(JobPlan plan) {
    return (long) plan.getSplitsCount() + plan.getReducerCount();
  }

  private boolean canContinue(JobLedger job) {
    JobPlan plan = waitingPlans.get(job.getKey());
    return plan == null || canStart(job, plan);
  }

  /** A plan without tasks only commits the pipeline, which frees its share. */
  private boolean canStart(JobLedger finished, JobPlan plan) {
    return countTasks(plan) == 0 || fitsBeside(finished, plan, listOtherJobs(finished));
  }

  private boolean fitsBeside(JobLedger finished, JobPlan plan, List<JobLedger> otherJobs) {
    long taskCount = countTasks(plan);
    long heapBytes = HeapEstimates.estimateActiveJobBytes(finished.getRequest(), plan);
    for (JobLedger other : otherJobs) {
      taskCount += countTasks(other.getPlan());
      heapBytes += other.estimateHeapBytes();
    }
    return taskCount <= config.maxActiveTasks()
        && plan.getReducerCount() <= config.maxReducerCount()
        && heapBytes <= config.getMaxActiveBytes();
  }

  private List<JobLedger> listOtherJobs(JobLedger job) {
    return state.getActiveJobs().stream()
        .filter(other -> !other.getKey().equals(job.getKey()))
        .toList();
  }
}
