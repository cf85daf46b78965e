package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.WinnerChosen;
import dev.millrace.protocol.log.WinnersRevoked;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.TaskKind;
import java.util.List;

/** Decides which successful attempts count, and revokes those that no longer do. */
final class WinnerSelector {
  private final Outbox outbox;
  private final AttemptTracker attempts;
  private final OutputTracker outputs;
  private final RetryPolicy retries;

  WinnerSelector(
      Outbox outbox, AttemptTracker attempts, OutputTracker outputs, RetryPolicy retries) {
    this.outbox = outbox;
    this.attempts = attempts;
    this.outputs = outputs;
    this.retries = retries;
  }

  /** Ends a running attempt that reported {@code result}. This may end the job. */
  void onSuccess(Attempt attempt, AttemptResult result) {
    Task task = attempt.task;
    attempt.storedBytes = result.getMap().getStoredBytes();
    if (!task.needsResult()) {
      attempts.cancelAttempt(attempt, AttemptState.CANCELLED, "Another attempt finished first");
    } else if (task.hasWinner()) {
      onMapRerun(attempt, result);
    } else if (task.stage.kind == TaskKind.REDUCE && !hasCurrentInput(attempt.job, result)) {
      onStaleReduce(attempt);
    } else {
      acceptWinner(attempt, result);
      reportProgress(task.stage);
    }
  }

  /**
   * Restores the location of a finished map from a registration, if it has the winner's digest. A
   * copy of a superseded version never becomes the winner again.
   */
  void onInventoryOutput(Task task, Worker worker, AttemptEnded ended) {
    if (!task.hasWinner() || ended.getResult().getMap().getDigest() != task.getWinningDigest()) {
      attempts.sendCancel(worker, ended.getAttempt());
      return;
    }
    Job job = task.stage.job;
    Attempt previous = job.timeline.findAttempt(ended.getAttempt());
    Attempt output =
        new Attempt(
            ended.getAttempt(),
            task,
            attempts.joinJob(job, worker),
            previous == null ? AttemptReason.FIRST : previous.reason);
    output.state = AttemptState.SUCCEEDED;
    output.storedBytes = ended.getResult().getMap().getStoredBytes();
    if (previous != null && !ended.getIsCopy() && task.needsResult()) {
      output.startEpochMillis = previous.startEpochMillis;
      output.endEpochMillis = previous.endEpochMillis;
      job.timeline.putAttempt(output);
    }
    outputs.restoreOutput(output);
  }

  /** Makes finished output tasks run again. */
  void revokeWinners(Job job, List<Integer> taskIndexes, String message) {
    JobLedger ledger = job.ledger;
    Stage stage = job.maps.feedsReducers ? job.reduces : job.maps;
    for (int taskIndex : taskIndexes) {
      Attempt winner = job.timeline.findAttempt(stage.winners.getWinner(taskIndex).getAttempt());
      if (winner != null) {
        winner.state = AttemptState.OUTPUT_LOST;
        winner.message = message;
        attempts.sendCancel(winner.worker, winner.id);
      }
    }
    // Some leader may be assembling a complete set, so its successor set needs a new directory.
    int round = ledger.getCommitRound() + (ledger.isComplete() ? 1 : 0);
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setWinnersRevoked(
                WinnersRevoked.newBuilder()
                    .setJob(ledger.getKey())
                    .addAllTaskIndexes(taskIndexes)
                    .setCommitRound(round)));
    updateDurableCount(stage);
    for (int taskIndex : taskIndexes) {
      stage.tasks.get(taskIndex).nextReason = AttemptReason.RERUN;
      attempts.refreshTask(stage.tasks.get(taskIndex));
    }
  }

  private static boolean hasCurrentInput(Job job, AttemptResult result) {
    return job.maps.winners.isComplete()
        && result.getReduce().getMapFingerprint() == job.ledger.getMapFingerprint();
  }

  private void onStaleReduce(Attempt attempt) {
    String message = "The attempt did not consume the winning version of every map";
    if (attempt.adopted || attempt.job.ledger.hasNondeterministicMaps()) {
      attempts.cancelAttempt(attempt, AttemptState.CANCELLED, message);
    } else {
      // No other version was ever offered to it, so repeating it without a limit might not end.
      attempts.cancelAttempt(attempt, AttemptState.FAILED, message);
      retries.spendAttempt(attempt, message);
    }
  }

  private void onMapRerun(Attempt attempt, AttemptResult result) {
    Task task = attempt.task;
    if (result.getMap().getDigest() == task.getWinningDigest()) {
      attempts.endAttempt(attempt, AttemptState.SUCCEEDED, null);
      publishResult(attempt);
      return;
    }
    retries.markNondeterministic(attempt);
    if (task.output != null) {
      outputs.stopRelocation(task);
      attempts.cancelAttempts(
          task.running, "The output differs from the version that reducers use");
    } else {
      replaceMapVersion(attempt, result);
    }
  }

  private void replaceMapVersion(Attempt attempt, AttemptResult result) {
    Job job = attempt.job;
    String message =
        attempt.task
            + " is nondeterministic: its output was lost, and the rerun produced different output";
    List<Integer> finishedConsumers =
        job.reduces.tasks.stream().filter(Task::hasWinner).map(task -> task.index).toList();
    List<Attempt> runningConsumers =
        job.reduces.running.stream()
            .filter(
                reducer -> reducer.adopted || reducer.startMillis <= attempt.task.outputLostMillis)
            .toList();
    // The revocation comes first, so no prefix of the log pairs a reduce with a version it lacks.
    if (!finishedConsumers.isEmpty()) {
      revokeWinners(job, finishedConsumers, message);
    }
    attempts.cancelAttempts(runningConsumers, message);
    acceptWinner(attempt, result);
    boolean consumed = !finishedConsumers.isEmpty() || !runningConsumers.isEmpty();
    if (consumed) {
      retries.spendAttempt(attempt, message);
    }
  }

  private void publishResult(Attempt attempt) {
    if (attempt.task.stage.feedsReducers) {
      outputs.publishOutput(attempt);
    } else {
      attempts.refreshTask(attempt.task);
    }
    attempts.cancelAttempts(attempt.task.running, "Another attempt finished first");
  }

  private void acceptWinner(Attempt attempt, AttemptResult result) {
    attempts.endAttempt(attempt, AttemptState.SUCCEEDED, null);
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setWinnerChosen(
                WinnerChosen.newBuilder()
                    .setAttempt(attempt.id)
                    .setResult(result)
                    .setWorkerId(attempt.worker.id)
                    .setStartEpochMillis(attempt.startEpochMillis)
                    .setEndEpochMillis(attempt.endEpochMillis)
                    .setCommitRound(attempt.job.ledger.getCommitRound())));
    updateDurableCount(attempt.task.stage);
    publishResult(attempt);
  }

  private void updateDurableCount(Stage stage) {
    int winnerCount = stage.winners.getWinnerCount();
    outbox.runWhenDurable(() -> stage.durableWinnerCount = winnerCount);
  }

  private void reportProgress(Stage stage) {
    Job job = stage.job;
    if (stage.feedsReducers && stage.winners.isComplete()) {
      job.listener.onMilestone("mapsFinished");
    }
    String violation = job.ledger.findViolation();
    if (violation != null) {
      job.listener.onFailure(violation);
    } else if (job.ledger.isComplete()) {
      attempts.cancelAttempts(job.maps.running, "No reducer needs the output any more");
      job.listener.onTasksComplete();
    }
  }
}
