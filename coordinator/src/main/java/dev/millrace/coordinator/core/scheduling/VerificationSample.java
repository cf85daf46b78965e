package dev.millrace.coordinator.core.scheduling;

import dev.millrace.coordinator.core.cluster.BoundedScan;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.VerifyMode;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the tasks that {@code --verify sample} runs twice: one of each stage, in a slot that
 * would otherwise be idle, or one in a hundred of a large stage, in the job's own slots.
 */
final class VerificationSample {
  private static final int TASKS_PER_SAMPLE = 100;
  private static final int MAX_SAMPLES_PER_STAGE = 8;

  /** A larger partition would compete with the other reducers for links, even from an idle slot. */
  private static final long MAX_FREE_PARTITION_BYTES = 32L << 20;

  private final Map<TaskKind, Integer> countsByKind = new EnumMap<>(TaskKind.class);

  /** Returns whether the job's next slot should repeat a task of the stage. */
  boolean isDue(Stage stage, int slotCount, boolean isOnlyJob) {
    if (stage.getJob().getVerifyMode() != VerifyMode.VERIFY_SAMPLE) {
      return false;
    }
    int count = countsByKind.getOrDefault(stage.getKind(), 0);
    if (count < Math.min(stage.getTaskCount() / TASKS_PER_SAMPLE, MAX_SAMPLES_PER_STAGE)) {
      return stage.getPending().size() >= slotCount
          && stage.getWinners().getWinnerCount() >= count * TASKS_PER_SAMPLE;
    }
    // One more map is free if the last wave is not full.
    return count == 0 && stage.isMap() && isOnlyJob && stage.getTaskCount() % slotCount != 0;
  }

  /** Returns whether the stage has no sample yet, and could take one in an idle slot. */
  boolean needsIdleSlot(Stage stage) {
    JobLedger ledger = stage.getJob().getLedger();
    if (stage.getJob().getVerifyMode() != VerifyMode.VERIFY_SAMPLE
        || countsByKind.containsKey(stage.getKind())
        || ledger.isComplete()) {
      return false;
    }
    double shuffleRatio =
        stage.getJob().getMaps().getWinners().getWinnerCount() == 0 ? 1 : ledger.getShuffleRatio();
    return stage.isMap()
        || shuffleRatio * (double) ledger.getPlannedInputBytes()
            <= (double) MAX_FREE_PARTITION_BYTES * stage.getTaskCount();
  }

  /**
   * Chooses a running task, preferably one whose input {@code worker} has just read, and otherwise
   * a finished map. A task whose output file has won never runs again, and a late reducer would not
   * end in time.
   */
  static @Nullable Task chooseTask(Stage stage, List<Attempt> workerAttempts) {
    Function<Attempt, @Nullable Task> probe =
        attempt ->
            attempt.isRunning()
                    && attempt.getStage().equals(stage)
                    && attempt.getTask().getStartedCount() == 1
                    && !attempt.getTask().hasWinner()
                    && !attempt.isStraggling()
                    && (stage.isMap() || stage.getWinners().getWinnerCount() == 0)
                ? attempt.getTask()
                : null;
    Task task = BoundedScan.findFirst(workerAttempts.reversed(), probe);
    if (task == null) {
      task = BoundedScan.findFirst(stage.getRunning().reversed(), probe);
    }
    if (task == null && stage.feedsReducers()) {
      task =
          BoundedScan.findFirst(
              stage.getTasks().reversed(),
              map -> !map.needsResult() && map.getStartedCount() == 1 ? map : null);
    }
    return task;
  }

  void countSample(Stage stage) {
    countsByKind.merge(stage.getKind(), 1, Integer::sum);
  }
}
