package dev.millrace.coordinator.core.job;

import static java.util.Objects.requireNonNullElse;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.coordinator.core.graph.JobListener;
import dev.millrace.coordinator.core.scheduling.Scheduler;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.JobMarker;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.protocol.log.CommitDecided;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.log.JobTotals;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.WinnerChosen;
import dev.millrace.protocol.log.WinnersRevoked;
import dev.millrace.protocol.message.OverwriteMode;
import dev.millrace.protocol.message.StagedFile;
import dev.millrace.protocol.message.TaskKind;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes one job through its storage steps. A successor resumes from the ledger alone.
 *
 * <pre>
 * create staging -> run tasks -> reconcile -> assemble -> log decision -> publish -> committed
 *                       ^                        |                           |           ^
 *                       +------ files lost ------+                       tombstone ------+
 *                                                                            |
 * Before the decision any step can fail the job directly.                  failed
 * </pre>
 *
 * A stage of a pipeline ends after "assemble", where the driver of the next ledger takes over.
 */
final class JobDriver implements JobListener {
  /** Receives the outcome; {@code failure} is null for a committed job. */
  interface EndListener {
    void onJobEnded(JobDriver driver, @Nullable String failure);

    /** The driver's stage of a pipeline has finished, and {@code nextPlan} follows it. */
    void onStageFinished(JobDriver driver, JobPlan nextPlan);
  }

  static final String STARTED = "started";

  private static final long TOMBSTONE_RETRY_DELAY_MILLIS = 5_000;
  private static final long VERIFY_RETRY_DELAY_MILLIS = 1_000;
  private static final String STALE_LOG_WARNING =
      "The job's output was found committed or committing, but the log is older than that commit, so its totals, counters and report may lack tasks.";

  final JobLedger ledger;
  final StorageSequence storage;
  final PipelineProgress pipeline;
  private final Scheduler scheduler;
  private final Outbox outbox;
  private final LogicalClock clock;
  private final JobMarker marker;
  private final EndListener endListener;
  private final Map<String, Long> milestoneMillis = new LinkedHashMap<>();
  private final boolean wasDecidedByPredecessor;
  private boolean ended;
  private boolean verifyingStaging;
  private @Nullable String tombstoneFailure;

  /** Why a decided commit is being aborted. */
  private @Nullable String abortCause;

  private boolean isCancelled;

  /**
   * Whether storage has yet to show that a recovered job has not committed. The log may have been
   * restored from a copy that was made before the commit.
   */
  private boolean mayHaveCommitted;

  private @Nullable String recoveryOutage;
  private @Nullable String deferredFailure;
  private @Nullable String commitWarning;
  private @Nullable JobPlan plannedStage;

  JobDriver(
      JobLedger ledger,
      StorageSequence storage,
      Scheduler scheduler,
      Outbox outbox,
      LogicalClock clock,
      JobMarker marker,
      EndListener endListener) {
    this.ledger = ledger;
    this.storage = storage;
    this.pipeline = new PipelineProgress(ledger.getSubmission());
    this.scheduler = scheduler;
    this.outbox = outbox;
    this.clock = clock;
    this.marker = marker;
    this.endListener = endListener;
    wasDecidedByPredecessor = ledger.isCommitDecided();
  }

  void startJob(boolean recovered) {
    mayHaveCommitted = recovered && !ledger.isCommitDecided();
    scheduler.addJob(ledger, this, recovered);
    if (!recovered) {
      onMilestone(STARTED);
    } else {
      verifyStaging();
    }
    if (ledger.isCommitDecided()) {
      publishOutput();
    } else if (ledger.isComplete()) {
      onTasksComplete();
    }
  }

  /** Fails a recovered job without scheduling it, unless its commit was decided already. */
  void abandonJob(String message) {
    if (ledger.isCommitDecided()) {
      publishOutput();
    } else {
      mayHaveCommitted = true;
      onFailure(message);
    }
  }

  @Override
  public void onMilestone(String name) {
    milestoneMillis.put(
        name, Math.max(0, clock.getEpochMillis() - ledger.getSubmission().getSubmitEpochMillis()));
  }

  @Override
  public void onFailure(String cause) {
    String stageName = pipeline.findStageName();
    failJob(stageName == null ? cause : "Stage " + stageName + ": " + cause);
  }

  /**
   * Fails the job, even while its storage is unavailable. After the commit decision it only starts
   * to abort a publication that storage delays.
   */
  void cancelJob(String message) {
    if (ledger.isCommitDecided() && getStorageOutage() != null) {
      isCancelled = true;
      if (abortCause == null) {
        tombstoneOutput(message);
      }
    }
    failJob(message);
  }

  /** Fails the job, and deletes its attempts' files even before the log has room to say so. */
  void failAndFreeSpace(String message) {
    storage.runQuery(
        new StorageOperation.DeleteAttemptFiles(ledger.getKey(), ledger.getPlan()), _ -> {});
    failJob(message);
  }

  /** Every failure before the decision passes here, and waits while the job may have committed. */
  private void failJob(String message) {
    if (mayHaveCommitted) {
      deferredFailure = requireNonNullElse(deferredFailure, message);
      verifyStaging();
    } else if (!ledger.isCommitDecided()) {
      endJob(message);
    }
  }

  private void endJob(@Nullable String failure) {
    if (!ended) {
      ended = true;
      endListener.onJobEnded(this, failure);
    }
  }

  @Override
  public boolean runIsolated(BooleanSupplier action) {
    try {
      return marker.runMarked(ledger.getKey(), action);
    } catch (RuntimeException e) {
      onInternalError(e);
      return false;
    }
  }

  void onInternalError(RuntimeException cause) {
    if (deferredFailure != null) {
      return; // The cause can repeat in each scheduling pass until the job ends.
    }
    outbox.logWarning(
        "Job "
            + ledger.getId()
            + " caused "
            + cause
            + Arrays.stream(cause.getStackTrace())
                .map(frame -> "\n\tat " + frame)
                .collect(Collectors.joining()));
    failJob(
        "The coordinator failed to schedule the job, and its log has the stack trace: " + cause);
  }

  @Override
  public void onInputMismatch(int mapIndex) {
    storage.runQuery(
        new StorageOperation.VerifyInput(
            ledger.getKey(), ledger.getPlan().getSplits(mapIndex).getRangesList()),
        this::onVerified);
  }

  @Override
  public void onStagingUnreachable() {
    verifyStaging();
  }

  private void verifyStaging() {
    if (!verifyingStaging && !ended && !ledger.isCommitDecided()) {
      verifyingStaging = true;
      queryStaging();
    }
  }

  private void queryStaging() {
    storage.runQuery(
        new StorageOperation.VerifyStaging(
            ledger.getKey(), ledger.getPlan(), ledger.getOutputIdentity()),
        this::onStagingVerified);
  }

  private void onStagingVerified(StorageResult result) {
    if (mayHaveCommitted && result instanceof StorageResult.Unavailable(String message)) {
      recoveryOutage = message;
      clock.scheduleTimer(VERIFY_RETRY_DELAY_MILLIS, this::queryStaging);
      return;
    }
    verifyingStaging = false;
    recoveryOutage = null;
    boolean isRecovering = mayHaveCommitted;
    mayHaveCommitted = false;
    if (ended || ledger.isCommitDecided()) {
      return;
    }
    if (result instanceof StorageResult.Published) {
      commitWarning = STALE_LOG_WARNING;
      endJob(null);
    } else if (isRecovering && result instanceof StorageResult.CommitStarted(int round)) {
      resumeUnloggedCommit(round);
    } else if (result instanceof StorageResult.StagingMissing) {
      endJob(isRecovering ? describeUnknownOutcome() : describeFailure(result));
    } else if (deferredFailure != null) {
      failJob(deferredFailure);
    } else {
      onVerified(result);
      finishStage();
    }
  }

  /**
   * Logs a decision that a restored log lacks. Failing the job instead would delete the replaced
   * output with the staging directory. The record also stops a deposed leader that has merely seen
   * its successor's commit.
   */
  private void resumeUnloggedCommit(int round) {
    commitWarning = STALE_LOG_WARNING;
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setWinnersRevoked(
                WinnersRevoked.newBuilder().setJob(ledger.getKey()).setCommitRound(round)));
    decideCommit(ledger.getOutputIdentity(), "");
  }

  private void decideCommit(String outputIdentity, String outputDigest) {
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setCommitDecided(
                CommitDecided.newBuilder()
                    .setJob(ledger.getKey())
                    .setOutputIdentity(outputIdentity)
                    .setOutputDigest(outputDigest)));
    publishOutput();
  }

  private String describeUnknownOutcome() {
    return "%s after the copy of the state directory was made, if that was restored. Its staging directory was deleted, and %s is not the directory that the log identifies"
        .formatted(JobSummary.UNKNOWN_OUTCOME_PREFIX, ledger.getPlan().getOutputUri());
  }

  private void onVerified(StorageResult result) {
    if (result instanceof StorageResult.Failed(String message)) {
      onFailure(message);
    }
  }

  @Override
  public void onTasksComplete() {
    if (deferredFailure != null || ledger.isCommitDecided()) {
      return;
    }
    onMilestone("tasksFinished");
    String mismatch = Reconciler.findMismatch(ledger.buildTotals().build());
    String violation = ledger.findViolation();
    if (violation == null) {
      violation = pipeline.findViolation(ledger.buildTotals().build());
    }
    if (mismatch != null) {
      onFailure("Reconciliation failed, so nothing was committed: " + mismatch);
    } else if (violation != null) {
      onFailure(violation);
    } else {
      assembleOutput();
    }
  }

  JobTotals buildTotals() {
    JobTotals.Builder totals = buildLedgerTotals();
    if (commitWarning != null) {
      totals.addWarnings(commitWarning);
    }
    return pipeline.addTotals(totals.build());
  }

  private JobTotals.Builder buildLedgerTotals() {
    return ledger
        .buildTotals()
        .putAllMilestoneMillis(milestoneMillis)
        .setTimes(scheduler.getTimes(ledger));
  }

  /** Returns the storage error that the job is waiting on. */
  @Nullable String getStorageOutage() {
    if (recoveryOutage != null) {
      return recoveryOutage;
    }
    return tombstoneFailure != null ? tombstoneFailure : storage.getOutage();
  }

  private void assembleOutput() {
    List<StorageOperation.WinnerFile> parts =
        ledger
            .streamParts()
            .flatMap(
                part ->
                    part.summary().getOutputsList().stream()
                        .map(
                            file ->
                                new StorageOperation.WinnerFile(
                                    part.summary().getIndex(), file, part.commitRound())))
            .toList();
    List<StorageOperation.WinnerFile> badRecordFiles =
        ledger.getBadRecordCount() == 0
            ? List.of()
            : ledger
                .getWinners(TaskKind.MAP)
                .streamWinners()
                .filter(winner -> winner.getResult().getMap().hasBadRecords())
                .map(winner -> toWinnerFile(winner, winner.getResult().getMap().getBadRecords()))
                .toList();
    storage.runOperation(
        new StorageOperation.AssembleOutput(
            ledger.getKey(),
            ledger.getRequest().getOutputUri(),
            ledger.getPlan(),
            ledger.getCommitRound(),
            parts,
            badRecordFiles),
        this::onAssembled);
  }

  private void onAssembled(StorageResult result) {
    if (deferredFailure != null) {
      return;
    }
    if (result instanceof StorageResult.Assembled && pipeline.findStageName() != null) {
      planNextStage();
    } else if (result
        instanceof StorageResult.Assembled(String outputIdentity, String outputDigest)) {
      onMilestone("assembled");
      decideCommit(outputIdentity, outputDigest);
    } else if (result instanceof StorageResult.FilesLost(List<Integer> taskIndexes)) {
      outbox.logWarning(
          "Job "
              + ledger.getId()
              + ": storage lost "
              + taskIndexes.size()
              + " output file(s); their tasks run again");
      scheduler.rerunOutputTasks(ledger.getKey(), taskIndexes);
    } else {
      onFailure("Cannot assemble the output: " + describeFailure(result));
    }
  }

  private void planNextStage() {
    JobTotals totals = buildLedgerTotals().build();
    storage.runOperation(
        new StorageOperation.PlanNextStage(
            ledger.getKey(),
            ledger.getSubmission().getRequest(),
            ledger.getPlan(),
            ledger.getCommitRound(),
            pipeline.describeStage(ledger, totals, clock.getEpochMillis())),
        result -> {
          if (!(result instanceof StorageResult.Planned(JobPlan nextPlan))) {
            onFailure("Cannot read the result: " + describeFailure(result));
          } else {
            plannedStage = nextPlan;
            finishStage();
          }
        });
  }

  /** Waits until storage has shown that the pipeline has not committed already. */
  private void finishStage() {
    if (plannedStage != null && !ended && !mayHaveCommitted) {
      ended = true;
      endListener.onStageFinished(this, plannedStage);
    }
  }

  private void publishOutput() {
    storage.runOperation(
        new StorageOperation.PublishOutput(
            ledger.getKey(),
            ledger.getPlan(),
            ledger.getCommitRound(),
            ledger.getOutputIdentity(),
            ledger.getOutputDigest(),
            buildTotals().getOutputFileCount(),
            ledger.getRequest().getUmask()),
        result -> {
          if (!tryEndAsCommitted(result)) {
            tombstoneOutput("Cannot publish the output: " + describeFailure(result));
          }
        });
  }

  /** Reports {@code failure} only once no paused predecessor can publish the output any more. */
  private void tombstoneOutput(String failure) {
    abortCause = failure;

    storage.runOperation(
        new StorageOperation.TombstoneOutput(
            ledger.getKey(), ledger.getPlan(), ledger.getCommitRound(), ledger.getOutputIdentity()),
        result -> {
          if (tryEndAsCommitted(result)) {
            return;
          }
          if (result instanceof StorageResult.Tombstoned) {
            endJob(failure);
          } else if (result instanceof StorageResult.StagingMissing) {
            endJob(wasDecidedByPredecessor ? describeUnknownOutcome() : failure);
          } else if (result instanceof StorageResult.OldOutputDisplaced) {
            endJob(
                failure
                    + ". The previous output is now in "
                    + ledger.getPlan().getDisplacedOutputUri());
          } else {
            tombstoneFailure = describeFailure(result);
            clock.scheduleTimer(TOMBSTONE_RETRY_DELAY_MILLIS, () -> retryCommit(failure));
          }
        });
  }

  private void retryCommit(String failure) {
    if (isCancelled) {
      tombstoneOutput(failure);
    } else {
      abortCause = null;
      publishOutput();
    }
  }

  private boolean tryEndAsCommitted(StorageResult result) {
    if (result instanceof StorageResult.PublishedAndRemoved) {
      commitWarning =
          JobStatus.OUTPUT_REMOVED_WARNING
              + (ledger.getPlan().getOverwrite() == OverwriteMode.OVERWRITE_NONE
                  ? ""
                  : " Any output that it replaced is in "
                      + ledger.getPlan().getDisplacedOutputUri()
                      + ".");
    } else if (!(result instanceof StorageResult.Published)) {
      return false;
    }
    onMilestone("published");
    endJob(null);
    return true;
  }

  private String describeFailure(StorageResult result) {
    return switch (result) {
      case StorageResult.Failed(String message) -> message;
      case StorageResult.StagingMissing() ->
          "The job's staging directory was deleted: " + ledger.getPlan().getStagingUri();
      case StorageResult.OutputExists() ->
          ledger.getPlan().getOutputUri() + " already exists; it was created while the job ran";
      case StorageResult.Tombstoned(), StorageResult.OldOutputDisplaced() ->
          "it was deleted, or a previous coordinator could not rename it to "
              + ledger.getPlan().getOutputUri();
      default -> throw new IllegalStateException("Unexpected storage result " + result);
    };
  }

  private static StorageOperation.WinnerFile toWinnerFile(WinnerChosen winner, StagedFile file) {
    return new StorageOperation.WinnerFile(
        winner.getAttempt().getTaskIndex(), file, winner.getCommitRound());
  }
}
