package dev.millrace.systemtests.check;

import dev.millrace.systemtests.history.HistoryEvent.OutcomeReported;
import dev.millrace.systemtests.history.RecordedJob;
import java.util.function.Consumer;

/** S3: a committed job's counters include exactly one attempt of each task. */
final class ExactCountersChecker implements Checker {
  @Override
  public String getName() {
    return "S3 exact counters";
  }

  @Override
  public void checkJob(RecordedJob job, Consumer<String> violations) {
    for (OutcomeReported outcome : job.listEvents(OutcomeReported.class)) {
      job.getSubmission()
          .expectedCounters()
          .forEach(
              (name, expected) -> {
                Long actual = outcome.counters().get(name);
                if (outcome.committed() && !expected.equals(actual)) {
                  violations.accept("counter " + name + " is " + actual + ", expected " + expected);
                }
              });
    }
  }
}
