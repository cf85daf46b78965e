package dev.millrace.systemtests.workload;

import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.JobState;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.systemtests.client.ClusterClient;
import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.history.History;
import dev.millrace.systemtests.history.HistoryEvent.CancelRequested;
import dev.millrace.systemtests.history.HistoryEvent.ClientExited;
import dev.millrace.systemtests.history.HistoryEvent.OutcomeReported;
import dev.millrace.systemtests.history.HistoryEvent.ReduceCommitted;
import dev.millrace.systemtests.support.Polling;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One client that runs one job, and the observers of that job's status and output directory. */
public final class JobRun {
  private static final int OUTCOME_UNKNOWN_EXIT_CODE = 3;
  private static final Duration OUTPUT_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration STATUS_POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_ERROR_TEXT_LENGTH = 2_000;

  private final String jobId;
  private final ClusterClient client;
  private final History history;
  private final OutputWatcher watcher;
  private final Set<Integer> committedReduces = new HashSet<>();
  private final CompletableFuture<CommandResult> result;

  JobRun(
      String jobId,
      List<String> arguments,
      ClusterClient client,
      History history,
      OutputWatcher watcher) {
    this.jobId = jobId;
    this.client = client;
    this.history = history;
    this.watcher = watcher;
    result = CompletableFuture.supplyAsync(() -> runClient(arguments), Thread::startVirtualThread);
    repeatUntilEnd(OUTPUT_POLL_INTERVAL, watcher::recordIfChanged);
    repeatUntilEnd(STATUS_POLL_INTERVAL, this::recordStatus);
  }

  public String getId() {
    return jobId;
  }

  OutputWatcher getWatcher() {
    return watcher;
  }

  public boolean hasEnded() {
    return result.isDone();
  }

  /** Waits until the client has an outcome or has timed out, and returns its last result. */
  public CommandResult awaitEnd() {
    return result.join();
  }

  public CommandResult requestCancel() {
    history.append(new CancelRequested(jobId));
    return client.runCommand("cancel", jobId);
  }

  private void repeatUntilEnd(Duration interval, Runnable observation) {
    Thread.startVirtualThread(
        () -> {
          while (!hasEnded()) {
            observation.run();
            Polling.sleep(interval);
          }
        });
  }

  /** Runs the command again while the outcome is unknown, as a user would: the ID reattaches. */
  private CommandResult runClient(List<String> arguments) {
    long deadlineNanos = System.nanoTime() + Polling.TIMEOUT.toNanos();
    CommandResult exit;
    do {
      exit = client.runCommand("run", arguments, "--json");
      String errorText =
          exit.stderr().substring(Math.max(0, exit.stderr().length() - MAX_ERROR_TEXT_LENGTH));
      history.append(
          new ClientExited(
              jobId, exit.exitCode(), exit.exitCode() == 0 ? "" : errorText + exit.stdout()));
    } while (exit.exitCode() == OUTCOME_UNKNOWN_EXIT_CODE && System.nanoTime() - deadlineNanos < 0);
    if (exit.exitCode() == 0) {
      Map<String, Long> counters = new TreeMap<>();
      exit.parseJson()
          .path("counters")
          .forEachEntry((name, value) -> counters.put(name, value.asLong()));
      recordOutcome(true, counters);
    } else if (exit.exitCode() == 1) {
      recordOutcome(false, Map.of());
    }
    return exit;
  }

  private void recordOutcome(boolean committed, Map<String, Long> counters) {
    history.append(new OutcomeReported(jobId, committed, counters));
    watcher.tryRecord();
  }

  /** Asks the HTTP API once, and records the job's outcome or its newly committed reduce tasks. */
  public synchronized void recordStatus() {
    JobStatus status = client.findStatus(jobId).orElse(null);
    if (status == null) {
      return;
    }
    if (status.summary().state().isTerminal()) {
      recordOutcome(status.summary().state() == JobState.COMMITTED, status.counters());
    } else if (status.summary().reduces().finished() > committedReduces.size()) {
      client.findMetrics().ifPresent(metrics -> recordDurableReduces(metrics.epoch()));
    }
  }

  /**
   * An attempt is listed as succeeded before its log record is durable, whereas a status counts
   * only durable winners. The listed winners are thus committed if the same leader then counts as
   * many.
   */
  private void recordDurableReduces(int epoch) {
    List<AttemptView> attempts =
        client.findAttempts(jobId).orElse(List.of()).stream()
            .filter(attempt -> attempt.kind() == TaskKind.REDUCE)
            .toList();
    long winnerCount =
        attempts.stream()
            .filter(attempt -> attempt.state() == AttemptState.SUCCEEDED)
            .map(AttemptView::taskIndex)
            .distinct()
            .count();
    int durableCount =
        client.findStatus(jobId).map(status -> status.summary().reduces().finished()).orElse(0);
    if (durableCount >= winnerCount
        && client.findMetrics().filter(metrics -> metrics.epoch() == epoch).isPresent()) {
      recordCommittedReduces(attempts, epoch);
    }
  }

  private void recordCommittedReduces(List<AttemptView> attempts, int epoch) {
    for (AttemptView winner : attempts) {
      if (winner.state() == AttemptState.SUCCEEDED && committedReduces.add(winner.taskIndex())) {
        int lastAttemptNumber =
            attempts.stream()
                .filter(
                    attempt ->
                        attempt.taskIndex() == winner.taskIndex() && attempt.epoch() == epoch)
                .mapToInt(AttemptView::number)
                .max()
                .orElse(-1);
        history.append(new ReduceCommitted(jobId, winner.taskIndex(), epoch, lastAttemptNumber));
      }
    }
  }
}
