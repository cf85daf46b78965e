package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.state.JobHistory;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.protocol.log.CommitDecided;
import dev.millrace.protocol.log.JobTotals;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.WinnerChosen;
import dev.millrace.protocol.log.WinnersRevoked;
import dev.millrace.protocol.message.StagedFile;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.table.StorageResult;
import dev.millrace.table.WinnerFile;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the winners of one job through the storage steps of its commit.
 *
 * <pre>
 * assemble -> log decision -> commit -> committed
 *                               |          ^
 *                             abort -------+
 *                               |
 *                             failed
 * </pre>
 *
 * After the decision, only this sequence can end the job.
 */
final class CommitSequence {
  /** The job whose output is committed. */
  interface Listener {
    JobTotals buildTotals();

    void onMilestone(String name);

    /** {@code failure} is null for a committed job. */
    void endJob(@Nullable String failure);
  }

  private static final long ABORT_RETRY_DELAY_MILLIS = 5_000;
  private static final String STALE_LOG_WARNING =
      "The job's output was found committed or committing, but the log is older than that commit, so its totals, counters and report may lack tasks.";
  private static final String STALE_LOG_FAILURE =
      "The job's commit was interrupted, and has been undone, because the restored log lacks the results to verify it; submit the job again";

  private final JobLedger ledger;
  private final JobHistory history;
  private final StorageSequence storage;
  private final Outbox outbox;
  private final LogicalClock clock;
  private final Listener listener;
  private final boolean wasDecidedByPredecessor;
  private boolean isUnlogged;
  private boolean isAborting;
  private boolean isCancelled;
  private @Nullable String abortFailure;
  private @Nullable String warning;

  CommitSequence(
      JobLedger ledger,
      JobHistory history,
      StorageSequence storage,
      Outbox outbox,
      LogicalClock clock,
      Listener listener) {
    this.ledger = ledger;
    this.history = history;
    this.storage = storage;
    this.outbox = outbox;
    this.clock = clock;
    this.listener = listener;
    wasDecidedByPredecessor = ledger.isCommitDecided();
  }

  /** Returns what the report of a committed job must say about its commit. */
  @Nullable String getWarning() {
    return warning;
  }

  /** Returns the storage error for which the current step is being repeated. */
  @Nullable String getOutage() {
    return abortFailure != null ? abortFailure : storage.getOutage();
  }

  void assembleOutput(Consumer<StorageResult> callback) {
    List<WinnerFile> parts =
        ledger
            .streamParts()
            .flatMap(
                part ->
                    part.summary().getOutputsList().stream()
                        .map(
                            file ->
                                new WinnerFile(
                                    part.summary().getIndex(), file, part.commitRound())))
            .toList();
    List<WinnerFile> badRecordFiles =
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
        callback);
  }

  void decideCommit(String commitHandle, String outputDigest) {
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setCommitDecided(
                CommitDecided.newBuilder()
                    .setJob(ledger.getKey())
                    .setCommitHandle(commitHandle)
                    .setOutputDigest(outputDigest)));
    commitOutput();
  }

  void commitOutput() {
    storage.runOperation(
        new StorageOperation.CommitOutput(
            ledger.getKey(),
            ledger.getPlan(),
            ledger.getCommitRound(),
            ledger.getCommitHandle(),
            ledger.getOutputDigest(),
            listener.buildTotals().getOutputFileCount(),
            ledger.getRequest().getUmask(),
            history.listConcurrentCommits(ledger.getSubmission())),
        result -> {
          if (!tryEndAsCommitted(result)) {
            abortCommit(
                isUnlogged && !ledger.isComplete()
                    ? STALE_LOG_FAILURE
                    : "Cannot publish the output: " + describeFailure(result));
          }
        });
  }

  /** Starts to abort a decided commit if storage delays it. Storage then decides which one wins. */
  void cancelIfDelayed(String message) {
    if (ledger.isCommitDecided() && getOutage() != null) {
      isCancelled = true;
      if (!isAborting) {
        abortCommit(message);
      }
    }
  }

  /**
   * Ends an undecided job, or resumes its commit, if storage shows that no task can continue it.
   * Returns whether it did.
   *
   * @param isRecovering whether the job's log may be older than its commit
   */
  boolean tryResolveFromStaging(StorageResult result, boolean isRecovering) {
    if (result instanceof StorageResult.Committed) {
      warning = STALE_LOG_WARNING;
      listener.endJob(null);
    } else if (isRecovering && result instanceof StorageResult.CommitStarted(int round)) {
      resumeUnloggedCommit(round);
    } else if (result instanceof StorageResult.StagingMissing) {
      listener.endJob(isRecovering ? describeUnknownOutcome() : describeFailure(result));
    } else if (result instanceof StorageResult.Unverifiable(String message)) {
      listener.endJob(
          isRecovering
              ? "%s after the copy of the state directory was made, if that was restored. Its output cannot be checked: %s"
                  .formatted(JobSummary.UNKNOWN_OUTCOME_PREFIX, message)
              : message);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Logs a decision that a restored log lacks. Failing the job instead would delete the replaced
   * output with the staging directory. The record also stops a deposed leader that has merely seen
   * its successor's commit.
   */
  private void resumeUnloggedCommit(int round) {
    isUnlogged = true;
    warning = STALE_LOG_WARNING;
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setWinnersRevoked(
                WinnersRevoked.newBuilder().setJob(ledger.getKey()).setCommitRound(round)));
    decideCommit(ledger.getCommitHandle(), "");
  }

  /** Reports {@code failure} only once no paused predecessor can commit the output any more. */
  private void abortCommit(String failure) {
    isAborting = true;
    storage.runOperation(
        new StorageOperation.AbortCommit(
            ledger.getKey(), ledger.getPlan(), ledger.getCommitRound(), ledger.getCommitHandle()),
        result -> {
          if (tryEndAsCommitted(result)) {
            return;
          }
          if (result instanceof StorageResult.Aborted(String note)) {
            listener.endJob(note.isEmpty() ? failure : failure + ". " + note);
          } else if (result instanceof StorageResult.StagingMissing) {
            listener.endJob(wasDecidedByPredecessor ? describeUnknownOutcome() : failure);
          } else if (result instanceof StorageResult.Unverifiable(String message)) {
            listener.endJob(
                "%s to %s, which cannot be checked: %s. %s"
                    .formatted(
                        JobSummary.UNKNOWN_OUTCOME_PREFIX,
                        ledger.getPlan().getOutputUri(),
                        message,
                        failure));
          } else {
            abortFailure = describeFailure(result);
            clock.scheduleTimer(ABORT_RETRY_DELAY_MILLIS, () -> retryCommit(failure));
          }
        });
  }

  private void retryCommit(String failure) {
    if (isCancelled) {
      abortCommit(failure);
    } else {
      isAborting = false;
      commitOutput();
    }
  }

  private boolean tryEndAsCommitted(StorageResult result) {
    if (result instanceof StorageResult.CommittedAndRemoved(String note)) {
      warning = JobStatus.OUTPUT_REMOVED_WARNING + (note.isEmpty() ? "" : " " + note);
    } else if (!(result instanceof StorageResult.Committed)) {
      return false;
    }
    listener.onMilestone("published");
    listener.endJob(null);
    return true;
  }

  private String describeUnknownOutcome() {
    return "%s after the copy of the state directory was made, if that was restored. Its staging directory was deleted, and %s is not the directory that the log identifies"
        .formatted(JobSummary.UNKNOWN_OUTCOME_PREFIX, ledger.getPlan().getOutputUri());
  }

  String describeFailure(StorageResult result) {
    return switch (result) {
      case StorageResult.Failed(String message) -> message;
      case StorageResult.StagingMissing() ->
          "The job's staging directory was deleted: " + ledger.getPlan().getStagingUri();
      case StorageResult.OutputExists() ->
          ledger.getPlan().getOutputUri() + " already exists; it was created while the job ran";
      case StorageResult.Aborted _ ->
          "it was deleted, or a previous coordinator could not commit it to "
              + ledger.getPlan().getOutputUri();
      default -> throw new IllegalStateException("Unexpected storage result " + result);
    };
  }

  private static WinnerFile toWinnerFile(WinnerChosen winner, StagedFile file) {
    return new WinnerFile(winner.getAttempt().getTaskIndex(), file, winner.getCommitRound());
  }
}
