package dev.millrace.systemtests.check;

import dev.millrace.systemtests.history.HistoryEvent.ReduceCommitted;
import dev.millrace.systemtests.history.HistoryEvent.TaskExecuted;
import dev.millrace.systemtests.history.OutputSnapshot;
import dev.millrace.systemtests.history.RecordedJob;
import dev.millrace.systemtests.probe.Execution;
import java.util.List;
import java.util.function.Consumer;

/**
 * P4: the reduce function never runs in an attempt that was started after its task was reported
 * committed. An attempt that was already under way, such as a backup, may still run.
 */
final class NoReduceRerunChecker implements Checker {
  @Override
  public String getName() {
    return "P4 no rerun of committed reduces";
  }

  @Override
  public void checkJob(RecordedJob job, Consumer<String> violations) {
    OutputSnapshot expected = job.getSubmission().expectedOutput();
    if (expected != null && !expected.attemptsByMap().isEmpty()) {
      return; // The rerun of a nondeterministic map must revoke the reduces that consumed it.
    }
    List<Execution> executions =
        job.listEvents(TaskExecuted.class).stream()
            .map(TaskExecuted::execution)
            .filter(execution -> execution.isAt(Execution.Point.REDUCE_START))
            .toList();
    for (ReduceCommitted commit : job.listEvents(ReduceCommitted.class)) {
      for (Execution execution : executions) {
        boolean startedLater =
            execution.epoch() > commit.epoch()
                || (execution.epoch() == commit.epoch()
                    && execution.number() > commit.lastAttemptNumber());
        if (execution.taskIndex() == commit.taskIndex() && startedLater) {
          violations.accept(execution + " was started after " + commit);
        }
      }
    }
  }
}
