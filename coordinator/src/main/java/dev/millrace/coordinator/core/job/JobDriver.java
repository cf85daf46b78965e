package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.coordinator.core.scheduler.JobListener;
import dev.millrace.coordinator.core.scheduler.Scheduler;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.protocol.log.CommitDecided;
import dev.millrace.protocol.log.JobTotals;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.WinnerChosen;
import dev.millrace.protocol.message.StagedFile;
import dev.millrace.protocol.message.TaskKind;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
 */
final class JobDriver implements JobListener {
  /** Receives the outcome; {@code failure} is null for a committed job. */
  interface EndListener {
    void onJobEnded(JobDriver driver, @Nullable String failure);
  }

  private static final long TOMBSTONE_RETRY_DELAY_MILLIS = 5_000;

  final JobLedger ledger;
  final StorageSequence storage;
  private final Scheduler scheduler;
  private final Outbox outbox;
  private final LogicalClock clock;
  private final EndListener endListener;
  private final Map<String, Long> milestoneMillis = new LinkedHashMap<>();
  private boolean failed;
  private boolean verifyingStaging;
  private @Nullable String tombstoneFailure;

  JobDriver(
      JobLedger ledger,
      StorageSequence storage,
      Scheduler scheduler,
      Outbox outbox,
      LogicalClock clock,
      EndListener endListener) {
    this.ledger = ledger;
    this.storage = storage;
    this.scheduler = scheduler;
    this.outbox = outbox;
    this.clock = clock;
    this.endListener = endListener;
  }

  void startJob(boolean recovered) {
    scheduler.addJob(ledger, this, recovered);
    if (!recovered) {
      onMilestone("started");
    }
    if (ledger.isCommitDecided()) {
      publishOutput();
    } else if (ledger.isComplete()) {
      onTasksComplete();
    }
  }

  @Override
  public void onMilestone(String name) {
    milestoneMillis.put(
        name, Math.max(0, clock.getEpochMillis() - ledger.getSubmission().getSubmitEpochMillis()));
  }

  @Override
  public void onFailure(String message) {
    if (!failed && !ledger.isCommitDecided()) {
      failed = true;
      endListener.onJobEnded(this, message);
    }
  }

  @Override
  public void onInternalError(RuntimeException cause) {
    outbox.logWarning(
        "Job "
            + ledger.getId()
            + " caused "
            + cause
            + Arrays.stream(cause.getStackTrace())
                .map(frame -> "\n\tat " + frame)
                .collect(Collectors.joining()));
    onFailure(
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
    if (!verifyingStaging) {
      verifyingStaging = true;
      storage.runQuery(
          new StorageOperation.VerifyStaging(ledger.getKey(), ledger.getPlan()),
          result -> {
            verifyingStaging = false;
            onVerified(result);
          });
    }
  }

  private void onVerified(StorageResult result) {
    if (result instanceof StorageResult.Failed(String message)) {
      onFailure(message);
    }
  }

  @Override
  public void onTasksComplete() {
    onMilestone("tasksFinished");
    String mismatch = Reconciler.findMismatch(ledger.buildTotals().build());
    String violation = ledger.findViolation();
    if (mismatch != null) {
      onFailure("Reconciliation failed, so nothing was committed: " + mismatch);
    } else if (violation != null) {
      onFailure(violation);
    } else {
      assembleOutput();
    }
  }

  JobTotals buildTotals() {
    return ledger.buildTotals().putAllMilestoneMillis(milestoneMillis).build();
  }

  /** Returns the storage error that the job is waiting on. */
  @Nullable String getStorageOutage() {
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
            ledger.getKey(), ledger.getPlan(), ledger.getCommitRound(), parts, badRecordFiles),
        this::onAssembled);
  }

  private void onAssembled(StorageResult result) {
    if (result instanceof StorageResult.Done) {
      onMilestone("assembled");
      outbox.appendRecord(
          LogRecord.newBuilder()
              .setCommitDecided(CommitDecided.newBuilder().setJob(ledger.getKey())));
      publishOutput();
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

  private void publishOutput() {
    storage.runOperation(
        new StorageOperation.PublishOutput(
            ledger.getKey(), ledger.getPlan(), ledger.getCommitRound()),
        result -> {
          if (result instanceof StorageResult.Published) {
            onPublished();
          } else {
            tombstoneOutput("Cannot publish the output: " + describeFailure(result));
          }
        });
  }

  /** Reports {@code failure} only once no paused predecessor can publish the output any more. */
  private void tombstoneOutput(String failure) {
    storage.runOperation(
        new StorageOperation.TombstoneOutput(
            ledger.getKey(), ledger.getPlan(), ledger.getCommitRound()),
        result -> {
          if (result instanceof StorageResult.Published) {
            onPublished();
          } else if (result instanceof StorageResult.Tombstoned) {
            endListener.onJobEnded(this, failure);
          } else {
            tombstoneFailure = describeFailure(result);
            clock.scheduleTimer(TOMBSTONE_RETRY_DELAY_MILLIS, this::publishOutput);
          }
        });
  }

  private void onPublished() {
    onMilestone("published");
    endListener.onJobEnded(this, null);
  }

  private String describeFailure(StorageResult result) {
    return switch (result) {
      case StorageResult.Failed(String message) -> message;
      case StorageResult.OutputExists() ->
          ledger.getPlan().getOutputUri() + " already exists; it was created while the job ran";
      case StorageResult.Tombstoned() ->
          "a previous coordinator could not rename it to " + ledger.getPlan().getOutputUri();
      default -> throw new IllegalStateException("Unexpected storage result " + result);
    };
  }

  private static StorageOperation.WinnerFile toWinnerFile(WinnerChosen winner, StagedFile file) {
    return new StorageOperation.WinnerFile(
        winner.getAttempt().getTaskIndex(), file, winner.getCommitRound());
  }
}
