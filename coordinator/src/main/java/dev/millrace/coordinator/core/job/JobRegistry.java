package dev.millrace.coordinator.core.job;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.event.Command;
import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.coordinator.core.scheduler.FinalTimeline;
import dev.millrace.coordinator.core.scheduler.JobActivity;
import dev.millrace.coordinator.core.scheduler.Scheduler;
import dev.millrace.coordinator.core.state.ClusterState;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.state.JobHistory;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.JobEvicted;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.StagingDeleted;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Starts and ends jobs, deletes their staging directories and bounds the history. */
public final class JobRegistry {
  private static final int MAX_HISTORY_REPORT_ROWS = 500_000;
  private static final int MAX_HISTORY_ATTEMPTS = 300_000;

  /** Large reports never evict the latest jobs, whose clients may still ask for the outcome. */
  private static final int MIN_HISTORY_JOBS = 20;

  final StagingSweeper sweeper;
  private final CoreConfig config;
  private final ClusterState state;
  private final Outbox outbox;
  private final LogicalClock clock;
  private final StorageDispatcher dispatcher;
  private final Scheduler scheduler;
  private final Map<String, JobDriver> drivers = new LinkedHashMap<>();
  private final Map<String, JobActivity> finalActivities = new HashMap<>();
  private final SequencedMap<String, FinalTimeline> finalTimelines = new LinkedHashMap<>();
  private final Map<String, Set<Runnable>> endCallbacks = new HashMap<>();
  private long retainedAttemptCount;
  private long submittedCount;
  private long committedCount;
  private long failedCount;

  public JobRegistry(
      CoreConfig config,
      ClusterState state,
      Outbox outbox,
      LogicalClock clock,
      StorageDispatcher dispatcher,
      Scheduler scheduler) {
    this.config = config;
    this.state = state;
    this.outbox = outbox;
    this.clock = clock;
    this.dispatcher = dispatcher;
    this.scheduler = scheduler;
    sweeper = new StagingSweeper(state, outbox, clock, dispatcher);
  }

  /** Resumes the jobs and the clean-up that a predecessor left unfinished. */
  public void recoverJobs() {
    sweeper.resumeSweeps();
    state
        .getHistory()
        .getJobsById()
        .forEach(
            (jobId, ended) -> {
              if (state.getHistory().hasStaging(jobId)) {
                deleteStaging(
                    ended.getSubmission(), new StorageSequence(dispatcher, outbox, clock));
              }
            });
    List.copyOf(state.getActiveJobs()).forEach(ledger -> createDriver(ledger).startJob(true));
  }

  /** Logs a new job, which starts and becomes visible to clients once the record is durable. */
  void submitJob(JobSubmitted submission) {
    outbox.appendRecord(LogRecord.newBuilder().setJobSubmitted(submission));
    JobLedger ledger = requireNonNull(state.findActiveJob(submission.getRequest().getJobId()));
    outbox.runWhenDurable(
        () -> {
          submittedCount++;
          createDriver(ledger).startJob(false);
          outbox.logInfo(
              "Job "
                  + ledger.getId()
                  + " submitted with "
                  + ledger.getPlan().getSplitsCount()
                  + " maps and "
                  + ledger.getPlan().getReducerCount()
                  + " reducers");
        });
  }

  /** Returns the driver of a job whose submission is durable and whose end is not. */
  @Nullable JobDriver findDriver(String jobId) {
    return drivers.get(jobId);
  }

  Collection<JobDriver> getDrivers() {
    return drivers.values();
  }

  JobActivity getActivity(String jobId) {
    JobLedger ledger = state.findActiveJob(jobId);
    return ledger != null
        ? scheduler.describeJob(ledger.getKey())
        : finalActivities.getOrDefault(jobId, JobActivity.NONE);
  }

  List<AttemptView> getTimeline(String jobId) {
    JobLedger ledger = state.findActiveJob(jobId);
    if (ledger != null) {
      return scheduler.buildTimeline(ledger.getKey());
    }
    FinalTimeline timeline = finalTimelines.get(jobId);
    return timeline == null ? List.of() : timeline.listAttempts();
  }

  /** Runs {@code callback} once: when the job's end is durable, or after the timeout. */
  void awaitEnd(String jobId, long timeoutMillis, Runnable callback) {
    if (!drivers.containsKey(jobId) || timeoutMillis <= 0) {
      callback.run();
      return;
    }
    Set<Runnable> callbacks = endCallbacks.computeIfAbsent(jobId, _ -> new LinkedHashSet<>());
    callbacks.add(callback);
    clock.scheduleTimer(
        timeoutMillis,
        () -> {
          if (callbacks.remove(callback)) {
            callback.run();
          }
        });
  }

  long getSubmittedCount() {
    return submittedCount;
  }

  long getCommittedCount() {
    return committedCount;
  }

  long getFailedCount() {
    return failedCount;
  }

  private JobDriver createDriver(JobLedger ledger) {
    JobDriver driver =
        new JobDriver(
            ledger,
            new StorageSequence(dispatcher, outbox, clock),
            scheduler,
            outbox,
            clock,
            this::endJob);
    drivers.put(ledger.getId(), driver);
    return driver;
  }

  private void endJob(JobDriver driver, @Nullable String failure) {
    JobLedger ledger = driver.ledger;
    Scheduler.RemovedJob removed = scheduler.removeJob(ledger.getKey());
    finalActivities.put(ledger.getId(), removed.activity());
    retainTimeline(ledger.getId(), removed.timeline());
    JobSubmitted submission =
        ledger.getSubmission().toBuilder()
            .clearShuffleSecret()
            .setPlan(ledger.getPlan().toBuilder().clearSplits())
            .build();
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setJobEnded(
                JobEnded.newBuilder()
                    .setSubmission(submission)
                    .setPriority(ledger.getPriority())
                    .setCommitted(failure == null)
                    .setFailure(failure == null ? "" : failure)
                    .setEndEpochMillis(clock.getEpochMillis())
                    .setTotals(driver.buildTotals())
                    .addAllInputFiles(ledger.getInputFiles())
                    .addAllPartitions(JobReports.listPartitions(ledger))));
    outbox.runWhenDurable(() -> reportEnd(ledger.getId(), failure));
    deleteStaging(submission, driver.storage);
  }

  private void reportEnd(String jobId, @Nullable String failure) {
    drivers.remove(jobId);
    Set<Runnable> callbacks = endCallbacks.remove(jobId);
    if (callbacks != null) {
      callbacks.forEach(Runnable::run);
      callbacks.clear();
    }
    if (failure == null) {
      committedCount++;
      outbox.logInfo("Job " + jobId + " committed");
    } else {
      failedCount++;
      outbox.logWarning("Job " + jobId + " failed: " + failure.lines().findFirst().orElse(""));
    }
  }

  private void deleteStaging(JobSubmitted submission, StorageSequence storage) {
    String jobId = submission.getRequest().getJobId();
    storage.runOperation(
        new StorageOperation.DeleteStaging(
            submission.getJob(), submission.getPlan().getStagingUri()),
        result -> {
          if (result instanceof StorageResult.Failed(String message)) {
            outbox.logWarning(
                "Cannot delete " + submission.getPlan().getStagingUri() + " yet: " + message);
            sweeper.trackStaging(
                submission.getJob(),
                submission.getPlan(),
                () -> sweeper.sweepStaging(submission.getJob(), submission.getPlan()));
          }
          outbox.appendRecord(
              LogRecord.newBuilder()
                  .setStagingDeleted(StagingDeleted.newBuilder().setJobId(jobId)));
          evictHistory();
        });
  }

  private void retainTimeline(String jobId, FinalTimeline timeline) {
    while (!finalTimelines.isEmpty()
        && retainedAttemptCount + timeline.getAttemptCount() > MAX_HISTORY_ATTEMPTS) {
      removeTimeline(finalTimelines.firstEntry().getKey());
    }
    finalTimelines.put(jobId, timeline);
    retainedAttemptCount += timeline.getAttemptCount();
  }

  private void removeTimeline(String jobId) {
    FinalTimeline timeline = finalTimelines.remove(jobId);
    retainedAttemptCount -= timeline == null ? 0 : timeline.getAttemptCount();
  }

  private void evictHistory() {
    JobHistory history = state.getHistory();
    Map<String, JobEnded> jobs = history.getJobsById();
    while (true) {
      int limit =
          history.getReportRowCount() > MAX_HISTORY_REPORT_ROWS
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
      outbox.emitCommand(
          new Command.DeleteTaskLogs(requireNonNull(jobs.get(jobId)).getSubmission().getJob()));
      outbox.appendRecord(
          LogRecord.newBuilder().setJobEvicted(JobEvicted.newBuilder().setJobId(jobId)));
      finalActivities.remove(jobId);
      removeTimeline(jobId);
    }
  }
}
