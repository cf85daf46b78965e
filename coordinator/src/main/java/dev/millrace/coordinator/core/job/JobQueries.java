package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.event.Command;
import dev.millrace.coordinator.core.event.RejectionReason;
import dev.millrace.coordinator.core.event.RequestRejectedException;
import dev.millrace.coordinator.core.state.DurableState;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.status.EndEstimate;
import dev.millrace.coordinator.core.status.JobActivity;
import dev.millrace.coordinator.core.view.DataTotals;
import dev.millrace.coordinator.core.view.DeadlineState;
import dev.millrace.coordinator.core.view.JobReport;
import dev.millrace.coordinator.core.view.JobState;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.coordinator.core.view.TaskCounts;
import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.log.JobTotals;
import dev.millrace.protocol.log.PartitionSummary;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.table.pipeline.KeyCheckPartition;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds job views. They show a submission or an outcome only once it is durable. */
public record JobQueries(
    DurableState state, Outbox outbox, LogicalClock clock, JobRegistry registry) {
  private static final long REPORTED_LOG_STALL_MILLIS = 2_000;
  private static final long NANOS_PER_MILLI = 1_000_000;

  /**
   * Sends a job's status. An outcome waits for the deletion of the staging directory, so that the
   * client can delete, move or copy the output's parent directory at once.
   */
  void sendStatus(long requestId, String jobId) {
    JobStatus status = getStatus(jobId);
    Runnable reply = () -> outbox.sendReply(requestId, status);
    if (status.summary().state().isTerminal()) {
      registry.staging.runAfterDeletion(getSubmission(jobId).getJob(), reply);
    } else {
      reply.run();
    }
  }

  void sendStatusWhenDurable(long requestId, String jobId) {
    outbox.runWhenDurable(
        () -> {
          try {
            sendStatus(requestId, jobId);
          } catch (RequestRejectedException e) { // The job has left the history meanwhile.
            outbox.emitCommand(e.toCommand(requestId));
          }
        });
  }

  /**
   * Sends a rejection. One that a successor's state could contradict waits for a log write, which
   * proves that this coordinator still leads.
   */
  void sendRejection(Command.Reject rejection) {
    if (rejection.reason() == RejectionReason.NOT_FOUND
        || rejection.reason() == RejectionReason.CONFLICT
        || rejection.reason() == RejectionReason.SUPERSEDED) {
      outbox.runWhenLeadershipConfirmed(() -> outbox.emitCommand(rejection));
    } else {
      outbox.emitCommand(rejection);
    }
  }

  JobSubmitted getSubmission(String jobId) {
    JobDriver driver = registry.findDriver(jobId);
    return driver != null ? driver.ledger.getSubmission() : getEndedJob(jobId).getSubmission();
  }

  List<JobSummary> listActiveJobs() {
    return registry.getDrivers().stream()
        .map(driver -> summarizeActiveJob(driver, registry.getActivity(driver.ledger.getId())))
        .toList();
  }

  List<JobSummary> listJobs() {
    Stream<JobSummary> ended =
        state.getHistory().getJobsById().entrySet().stream()
            .filter(entry -> registry.findDriver(entry.getKey()) == null)
            .map(entry -> summarizeEndedJob(entry.getValue()));
    return Stream.concat(ended, listActiveJobs().stream())
        .sorted(Comparator.comparingLong(JobSummary::submitEpochMillis))
        .toList()
        .reversed();
  }

  private JobStatus getStatus(String jobId) {
    JobDriver driver = registry.findDriver(jobId);
    if (driver != null) {
      JobActivity activity = registry.getActivity(jobId);
      return buildStatus(
          summarizeActiveJob(driver, activity),
          driver.buildTotals(),
          activity,
          driver.ledger.findLargestPartition(),
          null,
          driver.ledger.getSubmission());
    }
    return buildEndedStatus(getEndedJob(jobId), registry.getActivity(jobId));
  }

  static JobStatus buildEndedStatus(JobEnded job, JobActivity activity) {
    int reducerCount =
        KeyCheckPartition.countReducers(
            job.getTotals().getReducerCount(),
            job.getSubmission().getRequest().getProgram().getSettingsMap());
    Optional<PartitionSummary> largest =
        job.getSubmission().getPlan().hasPipeline()
            ? Optional.empty()
            : job.getPartitionsList().stream()
                .filter(partition -> partition.getIndex() < reducerCount)
                .max(Comparator.comparingLong(PipelineProgress::getShuffleBytes));
    String badRecordsUri =
        job.getCommitted() && job.getTotals().getBadRecords() > 0
            ? job.getSubmission().getPlan().getBadRecordsUri()
            : null;
    return buildStatus(
        summarizeEndedJob(job),
        job.getTotals(),
        activity,
        largest,
        badRecordsUri,
        job.getSubmission());
  }

  /** The report of an active job includes winners that may not be durable yet. */
  JobReport getReport(String jobId) {
    JobDriver driver = registry.findDriver(jobId);
    JobEnded files =
        driver == null
            ? getEndedJob(jobId)
            : JobEnded.newBuilder()
                .setSubmission(driver.ledger.getSubmission())
                .setTotals(driver.buildTotals())
                .addAllInputFiles(driver.ledger.getInputFiles())
                .addAllPartitions(driver.listPartitions())
                .build();
    JobEnded committed = state.getHistory().findEarlierCommit(jobId);
    return JobReports.buildReport(
        getStatus(jobId), files, committed == null ? null : Receipts.buildReport(committed));
  }

  private JobEnded getEndedJob(String jobId) {
    JobEnded job = state.getHistory().findJob(jobId);
    if (job == null && state.findActiveJob(jobId) != null) {
      throw new RequestRejectedException(
          RejectionReason.UNAVAILABLE, "The submission of job " + jobId + " is not durable yet");
    }
    if (job == null) {
      throw new RequestRejectedException(RejectionReason.NOT_FOUND, "No job has the ID " + jobId);
    }
    return job;
  }

  private JobSummary summarizeActiveJob(JobDriver driver, JobActivity activity) {
    JobLedger ledger = driver.ledger;
    JobRequest request = ledger.getRequest();
    PipelineProgress pipeline = driver.pipeline;
    JobState jobState =
        activity.attempts().started() == 0
                && activity.maps().finished() == 0
                && !pipeline.hasFinishedStages()
            ? JobState.QUEUED
            : JobState.RUNNING;
    long nowMillis = clock.getEpochMillis();
    long submitMillis = ledger.getSubmission().getSubmitEpochMillis();
    boolean isStorageStalled =
        driver.getStorageOutage() != null
            || outbox.getLogStallMillis() >= REPORTED_LOG_STALL_MILLIS;
    EndEstimate end = isStorageStalled ? null : activity.end();
    EndEstimate shownEnd = end != null && end.isBounded() ? end : null;
    DeadlineState deadlineState =
        request.hasDeadlineEpochMillis()
            ? classifyDeadline(
                request.getDeadlineEpochMillis(), end, isStorageStalled || activity.isStalled())
            : null;
    return new JobSummary(
        request.getJobId(),
        request.getName(),
        request.getUser(),
        ledger.getPriority(),
        isCommitting(driver) ? JobState.COMMITTING : jobState,
        pipeline.scaleProgress(activity.progress()),
        pipeline.addMaps(activity.maps()),
        pipeline.addReduces(activity.reduces()),
        ledger.getPlan().getOutputUri(),
        submitMillis,
        null,
        Math.max(0, nowMillis - submitMillis),
        getDeadline(request),
        shownEnd == null ? null : shownEnd.expectedEpochMillis(),
        shownEnd == null ? null : shownEnd.earliestEpochMillis(),
        shownEnd == null ? null : shownEnd.latestEpochMillis(),
        deadlineState,
        deadlineState == DeadlineState.AT_RISK || deadlineState == DeadlineState.MISSED,
        explainWait(driver, activity),
        null,
        false);
  }

  private DeadlineState classifyDeadline(
      long deadlineEpochMillis, @Nullable EndEstimate end, boolean isStalled) {
    if (clock.getEpochMillis() > deadlineEpochMillis) {
      return DeadlineState.MISSED;
    }
    if (end == null ? isStalled : end.expectedEpochMillis() > deadlineEpochMillis) {
      return DeadlineState.AT_RISK;
    }
    return end != null && end.isBounded() ? DeadlineState.ON_TRACK : DeadlineState.UNKNOWN;
  }

  private static @Nullable DeadlineState classifyEndedJob(JobEnded job) {
    JobRequest request = job.getSubmission().getRequest();
    if (!request.hasDeadlineEpochMillis() || isCancelled(job)) {
      return null;
    }
    if (job.getEndEpochMillis() > request.getDeadlineEpochMillis()) {
      return DeadlineState.MISSED;
    }
    return job.getCommitted() ? DeadlineState.MET : null;
  }

  private static JobState getFinalState(JobEnded job) {
    if (job.getCommitted()) {
      return JobState.COMMITTED;
    }
    return job.getFailure().startsWith(JobSummary.UNKNOWN_OUTCOME_PREFIX)
        ? JobState.UNKNOWN
        : JobState.FAILED;
  }

  private static boolean isCancelled(JobEnded job) {
    return !job.getCommitted() && job.getFailure().startsWith(JobSummary.CANCELLATION_PREFIX);
  }

  private @Nullable String explainWait(JobDriver driver, JobActivity activity) {
    if (driver.getStorageOutage() != null) {
      return "storage, which is unavailable: " + driver.getStorageOutage();
    }
    if (outbox.getLogStallMillis() >= REPORTED_LOG_STALL_MILLIS) {
      return "storage, which has not confirmed a write to the coordinator's log for "
          + outbox.getLogStallMillis() / 1000
          + " s";
    }
    if (registry.stages.isWaiting(driver.ledger.getKey())) {
      return "other jobs to end, because the coordinator's heap has no room for the next stage";
    }
    return isCommitting(driver) ? "the output to be published" : activity.waitingFor();
  }

  private static boolean isCommitting(JobDriver driver) {
    return driver.ledger.isComplete() && driver.pipeline.isInLastStage();
  }

  private static JobSummary summarizeEndedJob(JobEnded job) {
    JobRequest request = job.getSubmission().getRequest();
    JobTotals totals = job.getTotals();
    long submitMillis = job.getSubmission().getSubmitEpochMillis();
    double finishedFraction =
        (double) (totals.getFinishedMapCount() + totals.getFinishedReducerCount())
            / Math.max(1, totals.getMapCount() + totals.getReducerCount());
    return new JobSummary(
        request.getJobId(),
        request.getName(),
        request.getUser(),
        job.getPriority(),
        getFinalState(job),
        job.getCommitted() ? 1 : finishedFraction,
        new TaskCounts(totals.getMapCount(), 0, totals.getFinishedMapCount()),
        new TaskCounts(totals.getReducerCount(), 0, totals.getFinishedReducerCount()),
        job.getSubmission().getPlan().getOutputUri(),
        submitMillis,
        job.getEndEpochMillis(),
        Math.max(0, job.getEndEpochMillis() - submitMillis),
        getDeadline(request),
        null,
        null,
        null,
        classifyEndedJob(job),
        classifyEndedJob(job) == DeadlineState.MISSED,
        null,
        job.getCommitted() ? null : job.getFailure(),
        isCancelled(job));
  }

  private static JobStatus buildStatus(
      JobSummary summary,
      JobTotals totals,
      JobActivity activity,
      Optional<PartitionSummary> largest,
      @Nullable String badRecordsUri,
      JobSubmitted submission) {
    JobRequest request = submission.getRequest();
    boolean hasFailed = summary.failure() != null; // Its output is not known to be published.
    DataTotals data =
        new DataTotals(
            totals.getPlannedInputBytes(),
            totals.getInputBytes(),
            totals.getInputRecords(),
            totals.getProduced().getRecordCount(),
            totals.getProduced().getByteCount(),
            totals.getStoredShuffleBytes(),
            hasFailed ? 0 : totals.getOutputRecords(),
            hasFailed ? 0 : totals.getOutputBytes(),
            totals.getBadRecords(),
            new TreeMap<>(totals.getSkippedLinesMap()),
            new TreeMap<>(totals.getFilterCountsMap()));
    Map<String, Long> phaseMillis = new TreeMap<>();
    totals
        .getPhaseNanosMap()
        .forEach((name, nanos) -> phaseMillis.put(name, nanos / NANOS_PER_MILLI));
    Map<String, Long> milestoneMillis = new LinkedHashMap<>();
    totals.getMilestoneMillisMap().entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEachOrdered(entry -> milestoneMillis.put(entry.getKey(), entry.getValue()));
    var pipeline = new PipelineProgress(submission);
    return new JobStatus(
        summary,
        data,
        activity.attempts(),
        new TreeMap<>(totals.getCountersMap()),
        TimeBreakdowns.buildBreakdown(pipeline.listTotals(totals), summary.elapsedMillis()),
        phaseMillis,
        milestoneMillis,
        pipeline.findSkewedPartition(totals, largest).map(JobReports::toView).orElse(null),
        badRecordsUri,
        List.copyOf(totals.getWarningsList()),
        activity.recentFailures(),
        request.getRequestId().isEmpty() ? null : request.getRequestId(),
        pipeline.listStages(summary, totals),
        switch (submission.getRerunState()) {
          case RERUN_NONE, UNRECOGNIZED -> null;
          case RERUN_COMPARING ->
              switch (summary.state()) {
                case COMMITTED, UNKNOWN -> null;
                case FAILED -> JobStatus.Rerun.ABORTED;
                default -> JobStatus.Rerun.COMPARING;
              };
          case RERUN_REATTACHED -> JobStatus.Rerun.REATTACHED;
          case RERUN_REFUSED -> JobStatus.Rerun.REFUSED;
        });
  }

  private static @Nullable Long getDeadline(JobRequest request) {
    return request.hasDeadlineEpochMillis() ? request.getDeadlineEpochMillis() : null;
  }
}
