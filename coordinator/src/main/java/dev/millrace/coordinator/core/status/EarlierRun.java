package dev.millrace.coordinator.core.status;

import dev.millrace.coordinator.core.state.JobHistory;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.protocol.log.FinishedStage;
import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.log.JobTotals;
import dev.millrace.protocol.message.JobRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A committed job with the same user, name and stage names as an active one.
 *
 * @param ledgers the totals of each stage, and of a pipeline's commit
 * @param scale the active job's input size relative to that of this run
 */
record EarlierRun(List<JobTotals> ledgers, double scale) {
  private static final int COMPARED_RUN_COUNT = 3;

  /** Returns the run with the median task time among the latest ones, or empty if there is none. */
  static Optional<EarlierRun> findTypicalRun(JobLedger job, JobHistory history) {
    double inputBytes = countInputBytes(job.getPlan(), job.getPlannedInputBytes());
    List<EarlierRun> runs =
        Stream.concat(
                history.getJobsById().values().stream(),
                Stream.ofNullable(history.findEarlierCommit(job.getId())))
            .filter(ended -> isRunOf(ended, job))
            .sorted(Comparator.comparingLong(JobEnded::getEndEpochMillis).reversed())
            .limit(COMPARED_RUN_COUNT)
            .map(ended -> scaleRun(ended, inputBytes))
            .sorted(Comparator.comparingDouble(EarlierRun::sumTaskMillis))
            .toList();
    return runs.isEmpty() ? Optional.empty() : Optional.of(runs.get((runs.size() - 1) / 2));
  }

  private static boolean isRunOf(JobEnded ended, JobLedger job) {
    JobRequest request = ended.getSubmission().getRequest();
    return !request.getName().isEmpty()
        && request.getName().equals(job.getRequest().getName())
        && request.getUser().equals(job.getRequest().getUser())
        && ended.getCommitted()
        && ended.getTotals().hasTimes()
        && ended.getSubmission().getPlan().getPipeline().getFinishedStagesCount()
            == job.getPlan().getPipeline().getStageNamesCount()
        && ended.getTotals().getPlannedInputBytes() > 0
        && ended
            .getSubmission()
            .getPlan()
            .getPipeline()
            .getStageNamesList()
            .equals(job.getPlan().getPipeline().getStageNamesList());
  }

  private static EarlierRun scaleRun(JobEnded ended, double inputBytes) {
    JobPlan plan = ended.getSubmission().getPlan();
    return new EarlierRun(
        Stream.concat(
                plan.getPipeline().getFinishedStagesList().stream().map(FinishedStage::getTotals),
                Stream.of(ended.getTotals()))
            .toList(),
        inputBytes / countInputBytes(plan, ended.getTotals().getPlannedInputBytes()));
  }

  /** A pipeline's {@code plannedBytes} include intermediate results, so its files count instead. */
  private static double countInputBytes(JobPlan plan, long plannedBytes) {
    return (double)
        Math.max(1, plan.hasPipeline() ? plan.getPipeline().getInputBytes() : plannedBytes);
  }

  private double sumTaskMillis() {
    return scale
        * ledgers.stream()
            .map(JobTotals::getTimes)
            .flatMap(times -> Stream.of(times.getMaps(), times.getReduces()))
            .mapToDouble(step -> (double) TimeRecorder.sumTaskMillis(step))
            .sum();
  }
}
