package dev.millrace.systemtests.check;

import dev.millrace.systemtests.history.OutputSnapshot;
import dev.millrace.systemtests.history.RecordedJob;
import java.util.function.Consumer;

/** S1: across all of a job's files, the values of one map come from one attempt. */
final class SingleMapAttemptChecker implements Checker {
  @Override
  public String getName() {
    return "S1 one attempt of each map";
  }

  @Override
  public void checkJob(RecordedJob job, Consumer<String> violations) {
    for (OutputSnapshot output : job.listVisibleOutputs()) {
      output
          .attemptsByMap()
          .forEach(
              (mapIndex, attempts) -> {
                if (attempts.size() > 1) {
                  violations.accept(
                      "the output mixes attempts " + attempts + " of map " + mapIndex);
                }
              });
    }
  }
}
