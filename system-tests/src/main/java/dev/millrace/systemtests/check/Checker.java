package dev.millrace.systemtests.check;

import dev.millrace.systemtests.history.History;
import dev.millrace.systemtests.history.RecordedJob;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Checks one promise against the history of a job that has been observed to its end. */
public interface Checker {
  /** Returns the promise's identifier and name. */
  String getName();

  /** Passes a description of each violation in {@code job} to {@code violations}. */
  void checkJob(RecordedJob job, Consumer<String> violations);

  static List<Checker> listCheckers() {
    return List.of(
        new SequentialEquivalenceChecker(),
        new AtomicOutputChecker(),
        new DurableOutputChecker(),
        new NoReduceRerunChecker(),
        new CompletionChecker(),
        new SingleMapAttemptChecker(),
        new ExactCountersChecker());
  }

  /** Applies every checker to every job. */
  static List<Violation> checkHistory(History history) {
    List<Violation> violations = new ArrayList<>();
    for (RecordedJob job : history.splitByJob()) {
      String jobId = job.getSubmission().jobId();
      for (Checker checker : listCheckers()) {
        checker.checkJob(
            job, text -> violations.add(new Violation(checker.getName(), jobId, text)));
      }
    }
    return violations.stream().distinct().toList();
  }
}
