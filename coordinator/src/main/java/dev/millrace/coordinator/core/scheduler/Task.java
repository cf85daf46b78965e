package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.protocol.message.ShuffleSource;
import dev.millrace.protocol.message.TaskKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One map or reduce of a job. */
final class Task {
  final Stage stage;
  final int index;

  /** The length of a map's split; 0 for a reduce. */
  final long inputBytes;

  /** The hosts that store a map's split. */
  final List<String> hosts;

  final List<Attempt> running = new ArrayList<>(0);

  /** Workers on which the task failed or got stuck, and which it therefore prefers to avoid. */
  List<ShuffleSource> avoidedWorkers = List.of();

  /** The attempt that holds the winning version of a map's output. */
  @Nullable Attempt output;

  /** A copy of {@link #output} on another worker. It is running until the transfer has ended. */
  @Nullable Attempt copy;

  /** When {@link #output} was last withdrawn. */
  long outputLostMillis;

  /** When it last began to wait for a slot. */
  long queuedMillis;

  /** Why the next attempt will be started. */
  AttemptReason nextReason = AttemptReason.FIRST;

  int nextAttemptNumber;
  boolean backupRequested;

  /** The map is being rerun because the holder of {@link #output} is slow. */
  boolean relocating;

  int relocationCount;

  /** How often a stuck fetch has moved this reduce, or has discarded this map's output. */
  int fetchEscalationCount;

  /** It prefers the job's anchor worker; see {@link FetchFailureJudge}. */
  boolean anchored;

  int ambiguousFailureCount;
  int workerFaultCount;
  long firstWorkerFaultMillis;

  Task(Stage stage, int index, long inputBytes, List<String> hosts) {
    this.stage = stage;
    this.index = index;
    this.inputBytes = inputBytes;
    this.hosts = hosts;
  }

  boolean hasWinner() {
    return stage.winners.hasWinner(index);
  }

  long getWinningDigest() {
    return stage.winners.getWinner(index).getResult().getMap().getDigest();
  }

  /** Returns whether reducers could fetch {@link #copy} at once. */
  boolean hasUsableCopy() {
    return copy != null && !copy.isRunning() && !copy.worker.isSuspect() && !anchored;
  }

  /** Returns whether a successful attempt would be of use. */
  boolean needsResult() {
    return !hasWinner() || (stage.feedsReducers && (output == null || relocating));
  }

  void avoidWorker(Worker worker) {
    avoidedWorkers =
        Stream.concat(
                avoidedWorkers.stream().filter(avoided -> !avoided.getWorkerId().equals(worker.id)),
                Stream.of(worker.source))
            .toList();
  }

  @Override
  public String toString() {
    return (stage.kind == TaskKind.MAP ? "Map " : "Reduce ") + index;
  }
}
