package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.event.Command;
import dev.millrace.coordinator.core.graph.Timeline;
import dev.millrace.coordinator.core.scheduling.Scheduler;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.state.HeapEstimates;
import dev.millrace.coordinator.core.state.JobHistory;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.status.JobActivity;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.JobEvicted;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.ReportTrimmed;
import dev.millrace.protocol.message.JobKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps what only this leader knows of ended jobs, and bounds the history. */
final class HistoryRetention {

  private static final int MAX_HISTORY_ATTEMPTS = 300_000;

  /** Large reports never evict the latest jobs, whose clients may still ask for the outcome. */
  private static final int MIN_HISTORY_JOBS = 20;

  /** Shorter lists of files are dropped only after all longer ones. */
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

  /** Applies the limits. A job whose staging directory remains is never evicted. */
  void evictJobs() {
    for (JobEnded job : listOlderJobs(config.maxHistoryJobs())) {
      evictJob(job, /* runsAgain= */ false);
    }
    if (history.getHeapBytes() > config.getMaxHistoryBytes()) {
      trimLargeReports();
      evictLargestJobs();
      trimSmallReports();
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
  private void trimLargeReports() {
    List<JobEnded> runs = addEarlierCommits(history.getJobsById().values());
    for (JobEnded run : runs.subList(0, runs.size() - 1)) {
      if (history.getHeapBytes() > config.getMaxHistoryBytes()
          && countFiles(run) >= MIN_TRIMMED_FILES) {
        trimReport(run);
      }
    }
  }

  /** Jobs with large parameters or counters make room themselves, so that others stay known. */
  private void evictLargestJobs() {
    List<Map.Entry<JobEnded, Long>> sizes =
        listOlderJobs(MIN_HISTORY_JOBS).stream()
            .map(job -> Map.entry(job, estimateStatusBytes(job)))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList();
    long totalBytes = sizes.stream().mapToLong(Map.Entry::getValue).sum();
    for (Map.Entry<JobEnded, Long> size : sizes) {
      if (totalBytes > config.getMaxHistoryBytes()) {
        totalBytes -= size.getValue();
        evictJob(size.getKey(), /* runsAgain= */ false);
      }
    }
  }

  /** Leaves the latest jobs out of the sum, because one of them may exceed the limit by itself. */
  private void trimSmallReports() {
    List<JobEnded> runs = addEarlierCommits(listOlderJobs(MIN_HISTORY_JOBS));
    long latestBytes =
        history.getHeapBytes()
            - runs.stream().mapToLong(HeapEstimates::estimateEndedJobBytes).sum();
    for (JobEnded run : runs) {
      if (history.getHeapBytes() - latestBytes > config.getMaxHistoryBytes()
          && countFiles(run) > 0) {
        trimReport(run);
      }
    }
  }

  /** Lists, oldest first, the jobs without a staging directory before the last {@code count}. */
  private List<JobEnded> listOlderJobs(int count) {
    return history.getJobsById().entrySet().stream()
        .limit(Math.max(0, history.getJobsById().size() - count))
        .filter(entry -> !history.hasStaging(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  private List<JobEnded> addEarlierCommits(Collection<JobEnded> jobs) {
    return Stream.concat(history.listEarlierCommits().stream(), jobs.stream()).toList();
  }

  /** Includes the earlier commit of the job's ID, which is evicted with it. */
  private long estimateStatusBytes(JobEnded job) {
    JobEnded earlier = history.findEarlierCommit(job.getSubmission().getRequest().getJobId());
    return HeapEstimates.estimateStatusBytes(job)
        + (earlier == null ? 0 : HeapEstimates.estimateStatusBytes(earlier));
  }

  private static int countFiles(JobEnded run) {
    return run.getInputFilesCount()
        + run.getPartitionsList().stream()
            .mapToInt(partition -> Math.max(1, partition.getOutputsCount()))
            .sum();
  }

  private void trimReport(JobEnded run) {
    String jobId = run.getSubmission().getRequest().getJobId();
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setReportTrimmed(
                ReportTrimmed.newBuilder()
                    .setJobId(jobId)
                    .setIsEarlierCommit(Objects.equals(run, history.findEarlierCommit(jobId)))));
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
