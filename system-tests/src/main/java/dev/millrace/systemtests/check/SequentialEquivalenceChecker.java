package dev.millrace.systemtests.check;

import dev.millrace.systemtests.history.OutputSnapshot;
import dev.millrace.systemtests.history.RecordedJob;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** P1: committed output is byte-identical to that of one sequential run. */
final class SequentialEquivalenceChecker implements Checker {
  @Override
  public String getName() {
    return "P1 sequential equivalence";
  }

  @Override
  public void checkJob(RecordedJob job, Consumer<String> violations) {
    OutputSnapshot expected = job.getSubmission().expectedOutput();
    if (expected == null) {
      if (job.findCommitIndex().isPresent()) {
        violations.accept("committed, although the sequential run fails");
      }
      return;
    }
    for (OutputSnapshot output : job.listVisibleOutputs()) {
      Set<String> names = new TreeSet<>(expected.files().keySet());
      names.addAll(output.files().keySet());
      names.removeIf(name -> Objects.equals(expected.files().get(name), output.files().get(name)));
      if (!names.isEmpty()) {
        String name = names.iterator().next();
        violations.accept(
            "%d files differ; %s is %s, expected %s"
                .formatted(
                    names.size(), name, output.files().get(name), expected.files().get(name)));
      }
    }
  }
}
