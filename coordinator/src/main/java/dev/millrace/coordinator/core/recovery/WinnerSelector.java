package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.shuffle.MapOutputTracker;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.MapFingerprint;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.WinnerChosen;
import dev.millrace.protocol.log.WinnersRevoked;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.VerifyMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Decides which successful attempts count, compares repeated ones, and revokes winners. */
public final class WinnerSelector {
  /** How long a finished job waits for a verification that began while the winner still ran. */
  private static final long VERIFICATION_TIMEOUT_MILLIS = 1_000;

  private final Outbox outbox;
  private final LogicalClock clock;
  private final TaskGraph graph;
  private final MapOutputTracker catalog;
  private final RetryPolicy retries;

  /** When each job that waits for a verification got its last winner. */
  private final Map<Job, Long> completionMillisByJob = new HashMap<>();

  public WinnerSelector(
      Outbox outbox,
      LogicalClock clock,
      TaskGraph graph,
      MapOutputTracker catalog,
      RetryPolicy retries) {
    this.outbox = outbox;
    this.clock = clock;
    this.graph = graph;
    this.catalog = catalog;
    this.retries = retries;
  }

  public void removeJob(Job job) {
    completionMillisByJob.remove(job);
  }

  /** Ends a running attempt that reported {@code result}. This may end the job. */
  public void onSuccess(Attempt attempt, AttemptResult result) {
    Task task = attempt.getTask();
    if (!task.getStage().isMap() && !hasCurrentInput(attempt.getJob(), result)) {
      onStaleReduce(attempt);
    } else if (contradictsEarlierResult(task, result)) {
      String message =
          task
              + " is nondeterministic: two attempts produced different output from the same input, the second on worker "
              + attempt.getWorker().getId()
              + ". Remove what depends on time, randomness, identity hashes or earlier tasks, or accept any one result with --verify off";
      graph.cancelAttempt(attempt, AttemptState.FAILED, message);
      attempt.getJob().getListener().onFailure(message);
    } else if (!task.needsResult()) {
      graph.cancelAttempt(
          attempt,
          AttemptState.CANCELLED,
          attempt.getJob().getVerifyMode() == VerifyMode.VERIFY_OFF
              ? "Another attempt finished first"
              : "Verified: it finished second, with the same digest as the winner");
    } else if (task.hasWinner()) {
      onMapRerun(attempt, result);
    } else if (task.needsConfirmation() && !isConfirmation(attempt)) {
      graph.awaitConfirmation(attempt, computeDigest(task, result));
    } else {
      acceptWinner(attempt, result);
      reportProgress(task.getStage());
    }
  }

  /** Reports that all of a job's tasks have winners, once no verification is worth waiting for. */
  public void checkCompletion(Job job) {
    Long completionMillis = completionMillisByJob.get(job);
    if (completionMillis == null
        || (clock.getActiveMillis() - completionMillis < VERIFICATION_TIMEOUT_MILLIS
            && isVerifying(job))) {
      return;
    }
    completionMillisByJob.remove(job);
    if (job.getLedger().isComplete()) {
      graph.cancelAllAttempts(job, "The job needs no more results");
      job.getListener().onTasksComplete();
    }
  }

  /** Makes finished output tasks run again. */
  public void revokeWinners(Job job, List<Integer> taskIndexes, String message) {
    JobLedger ledger = job.getLedger();
    Stage stage = job.getMaps().feedsReducers() ? job.getReduces() : job.getMaps();
    List<Task> tasks = taskIndexes.stream().map(stage.getTasks()::get).toList();
    for (Task task : tasks) {
      Attempt winner = task.findAttempt(task.getWinner().getAttempt());
      if (winner != null) {
        winner.markOutputLost(message);
        graph.sendCancel(winner.getWorker(), winner.getId());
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
    stage.updateDurableCount(outbox);
    tasks.forEach(graph::requestRerun);
  }

  private static boolean isVerifying(Job job) {
    return Stream.concat(
            job.getMaps().getRunning().stream(), job.getReduces().getRunning().stream())
        .anyMatch(
            attempt ->
                !attempt.getTask().needsResult()
                    && attempt.getStartEpochMillis()
                        < attempt.getTask().getWinner().getEndEpochMillis());
  }

  private static boolean contradictsEarlierResult(Task task, AttemptResult result) {
    if (task.getJob().getVerifyMode() == VerifyMode.VERIFY_OFF) {
      return false;
    }
    if (task.hasWinner()) {
      return computeDigest(task, task.getWinner().getResult()) != computeDigest(task, result);
    }
    Task.UnconfirmedResult earlier = task.getUnconfirmedResult();
    return earlier != null && earlier.digest() != computeDigest(task, result);
  }

  /** A registration can repeat the report of the first result. */
  private static boolean isConfirmation(Attempt attempt) {
    Task.UnconfirmedResult earlier = attempt.getTask().getUnconfirmedResult();
    return earlier != null && !earlier.attempt().equals(attempt.getId());
  }

  private static long computeDigest(Task task, AttemptResult result) {
    if (task.getStage().feedsReducers()) {
      return result.getMap().getDigest();
    }
    return result.getOutputsList().stream()
        .mapToLong(
            file ->
                MapFingerprint.computeTerm(
                    file.getPath().hashCode(),
                    (file.getLength() << Integer.SIZE) + file.getCrc32C()))
        .sum();
  }

  private static boolean hasCurrentInput(Job job, AttemptResult result) {
    return job.getMaps().getWinners().isComplete()
        && result.getReduce().getMapFingerprint() == job.getLedger().getMapFingerprint();
  }

  private void onStaleReduce(Attempt attempt) {
    String message = "The attempt did not consume the winning version of every map";
    JobLedger ledger = attempt.getJob().getLedger();
    if (attempt.isAdopted() || ledger.hasNondeterministicMaps() || ledger.isFromEarlierRelease()) {
      graph.cancelAttempt(attempt, AttemptState.CANCELLED, message);
    } else {
      // No other version was ever offered to it, so repeating it without a limit might not end.
      graph.cancelAttempt(attempt, AttemptState.FAILED, message);
      retries.spendAttempt(attempt, message);
    }
  }

  private void onMapRerun(Attempt attempt, AttemptResult result) {
    Task task = attempt.getTask();
    WinnerChosen winner = task.getWinner();
    if (result.getMap().getDigest() == winner.getResult().getMap().getDigest()) {
      graph.endAttempt(attempt, AttemptState.SUCCEEDED, null);
      publishResult(attempt, result);
      return;
    }
    if (attempt.getJob().getLedger().isFromEarlierRelease()
        && task.getOutputState() == Task.OutputState.MISSING
        && catalog.getLossMillis(task) == 0) {
      replaceMapVersion(attempt, result, task + " ran again after an upgrade");
      return;
    }
    retries.markNondeterministic(attempt);
    String message =
        task + " is nondeterministic: its output was lost, and the rerun produced different output";
    if (task.getOutputState() == Task.OutputState.REPLACING) {
      graph.setOutputState(task, Task.OutputState.AVAILABLE, AttemptReason.RERUN);
      graph.cancelAttempts(
          task.getRunning(), "The output differs from the version that reducers use");
    } else if (replaceMapVersion(attempt, result, message)) {
      retries.spendAttempt(attempt, message);
    }
  }

  /** Returns whether any reducer may have consumed the previous version. */
  private boolean replaceMapVersion(Attempt attempt, AttemptResult result, String message) {
    Stage reduces = attempt.getJob().getReduces();
    long lossMillis = catalog.getLossMillis(attempt.getTask());
    List<Integer> finishedConsumers =
        reduces.getTasks().stream().filter(Task::hasWinner).map(Task::getIndex).toList();
    List<Attempt> runningConsumers =
        reduces.getTasks().reversed().stream()
            .flatMap(task -> task.getRunning().stream())
            .filter(
                reducer ->
                    reducer.isAdopted() || reducer.getAssignment().getStartMillis() <= lossMillis)
            .toList();
    // The revocation comes first, so no prefix of the log pairs a reduce with a version it lacks.
    if (!finishedConsumers.isEmpty()) {
      revokeWinners(attempt.getJob(), finishedConsumers, message);
    }
    graph.cancelAttempts(runningConsumers, message);
    acceptWinner(attempt, result);
    return !finishedConsumers.isEmpty() || !runningConsumers.isEmpty();
  }

  private void acceptWinner(Attempt attempt, AttemptResult result) {
    graph.endAttempt(attempt, AttemptState.SUCCEEDED, null);
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setWinnerChosen(
                WinnerChosen.newBuilder()
                    .setAttempt(attempt.getId())
                    .setResult(result)
                    .setWorkerId(attempt.getWorker().getId())
                    .setStartEpochMillis(attempt.getStartEpochMillis())
                    .setEndEpochMillis(attempt.getEndEpochMillis())
                    .setCommitRound(attempt.getJob().getLedger().getCommitRound())));
    attempt.getStage().updateDurableCount(outbox);
    publishResult(attempt, result);
  }

  private void publishResult(Attempt attempt, AttemptResult result) {
    Task task = attempt.getTask();
    if (task.getStage().feedsReducers()) {
      catalog.publishOutput(attempt, result.getMap().getStoredBytes());
    } else {
      graph.refreshTask(task);
    }
    // Of a sampled pair, the slower attempt goes on, so that its result can be compared.
    boolean isSampled =
        attempt.getJob().getVerifyMode() == VerifyMode.VERIFY_SAMPLE
            && task.getRunning().size() == 1
            && (attempt.getReason() == AttemptReason.VERIFICATION
                || task.getRunning().getFirst().getReason() == AttemptReason.VERIFICATION);
    if (!isSampled) {
      graph.cancelAttempts(task.getRunning(), "Another attempt finished first");
    }
  }

  private void reportProgress(Stage stage) {
    Job job = stage.getJob();
    if (stage.feedsReducers() && stage.getWinners().isComplete()) {
      job.getListener().onMilestone("mapsFinished");
    }
    String violation = job.getLedger().findViolation();
    if (violation != null) {
      job.getListener().onFailure(violation);
    } else if (job.getLedger().isComplete()) {
      completionMillisByJob.put(job, clock.getActiveMillis());
      checkCompletion(job);
    }
  }
}
