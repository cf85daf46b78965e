package dev.millrace.coordinator.core.job;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.event.Command;
import dev.millrace.coordinator.core.graph.Timeline;
import dev.millrace.coordinator.core.scheduling.Scheduler;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.state.JobHistory;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.status.JobActivity;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.JobEvicted;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.PartitionSummary;
import dev.millrace.protocol.log.ReportTrimmed;
import dev.millrace.protocol.message.JobKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Keeps what only this leader knows of ended jobs, and bounds the history. */
final class HistoryRetention {

  private static final int MAX_HISTORY_ATTEMPTS = 300_000;

  /** Large reports never evict the latest jobs, whose clients may still ask for the outcome. */
  private static final int MIN_HISTORY_JOBS = 20;

  /** A shorter list of files saves too little to be dropped. */
  private static final int MIN_TRIMMED_FILES = 1_000;

  private record StageTimeline(@Nullable String name, Timeline timeline) {}

  private final CoreConfig config;
  private final JobHistory history;
  private final Outbox outbox;
  private final Map<String, JobActivity> finalActivities = new HashMap<>();
  private final SequencedMap<String, List<StageTimeline>> finalTimelines = new LinkedHashMap<>();
  private long retainedAttemptCount;

  HistoryRetention(CoreConfig config, JobHistory history, Outbox outbox) {
    this.config = config;
    this.history = history;
    this.outbox = outbox;
  }

  /** Adds an ended job, or an ended stage of a pipeline. */
  void addLedger(String jobId, @Nullable String stageName, Scheduler.RemovedJob job) {
    finalActivities.put(jobId, addEarlierActivity(jobId, job.activity()));
    retainTimeline(jobId, new StageTimeline(stageName, job.timeline()));
  }

  /** Adds the attempts of a pipeline's earlier stages to {@code activity}. */
  JobActivity addEarlierActivity(String jobId, JobActivity activity) {
    JobActivity earlier = finalActivities.get(jobId);
    if (earlier == null) {
      return activity;
    }
    return new JobActivity(
        activity.maps(),
        activity.reduces(),
        activity.progress(),
        activity.end(),
        activity.isStalled(),
        activity.waitingFor(),
        earlier.attempts().add(activity.attempts()),
        activity.recentFailures().isEmpty() ? earlier.recentFailures() : activity.recentFailures());
  }

  JobActivity getActivity(String jobId) {
    return finalActivities.getOrDefault(jobId, JobActivity.NONE);
  }

  List<AttemptView> getTimeline(String jobId) {
    return finalTimelines.getOrDefault(jobId, List.of()).stream()
        .flatMap(
            stage ->
                stage.timeline().listAttempts().stream().map(view -> view.withStage(stage.name())))
        .toList();
  }

  /** Evicts the oldest jobs above the limits, except those whose staging directory remains. */
  void evictJobs() {
    Map<String, JobEnded> jobs = history.getJobsById();
    trimReports();
    while (true) {
      int limit =
          history.getHeapBytes() > config.getMaxHistoryBytes()
              ? Math.min(MIN_HISTORY_JOBS, config.maxHistoryJobs())
              : config.maxHistoryJobs();
      String jobId =
          jobs.keySet().stream()
              .limit(Math.max(0, jobs.size() - limit))
              .filter(id -> !history.hasStaging(id))
              .findFirst()
              .orElse(null);
      if (jobId == null) {
        return;
      }
      evictJob(requireNonNull(jobs.get(jobId)), /* runsAgain= */ false);
    }
  }

  void evictJob(JobEnded job, boolean runsAgain) {
    String jobId = job.getSubmission().getRequest().getJobId();
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setJobEvicted(JobEvicted.newBuilder().setJobId(jobId).setRunsAgain(runsAgain)));
    deleteTaskLogs(job.getSubmission());
    removeLedgers(jobId);
  }

  void removeLedgers(String jobId) {
    finalActivities.remove(jobId);
    removeTimeline(jobId);
  }

  /** Deletes the logs of all stages, once the records appended so far are durable. */
  void deleteTaskLogs(JobSubmitted submission) {
    for (JobKey key : new PipelineProgress(submission).listKeys()) {
      outbox.runWhenDurable(() -> outbox.emitCommand(new Command.DeleteTaskLogs(key)));
    }
  }

  /** Drops the file lists of the oldest large reports, but never those of the latest job. */
  private void trimReports() {
    if (history.getHeapBytes() <= config.getMaxHistoryBytes()) {
      return;
    }
    List<JobEnded> jobs = List.copyOf(history.getJobsById().values());
    for (JobEnded job : jobs.subList(0, Math.max(0, jobs.size() - 1))) {
      if (history.getHeapBytes() > config.getMaxHistoryBytes()
          && job.getInputFilesCount()
                  + job.getPartitionsList().stream()
                      .mapToInt(PartitionSummary::getOutputsCount)
                      .sum()
              >= MIN_TRIMMED_FILES) {
        outbox.appendRecord(
            LogRecord.newBuilder()
                .setReportTrimmed(
                    ReportTrimmed.newBuilder()
                        .setJobId(job.getSubmission().getRequest().getJobId())));
      }
    }
  }

  private void retainTimeline(String jobId, StageTimeline stage) {
    Timeline timeline = stage.timeline();
    while (!finalTimelines.isEmpty()
        && retainedAttemptCount + timeline.getAttemptCount() > MAX_HISTORY_ATTEMPTS) {
      removeTimeline(finalTimelines.firstEntry().getKey());
    }
    finalTimelines.computeIfAbsent(jobId, _ -> new ArrayList<>()).add(stage);
    retainedAttemptCount += timeline.getAttemptCount();
  }

  private void removeTimeline(String jobId) {
    List<StageTimeline> stages = finalTimelines.remove(jobId);
    if (stages != null) {
      stages.forEach(stage -> retainedAttemptCount -= stage.timeline().getAttemptCount());
    }
  }
}
