package dev.millrace.systemtests.check;

import dev.millrace.systemtests.history.HistoryEvent.JobSubmitted;
import dev.millrace.systemtests.history.OutputSnapshot;
import dev.millrace.systemtests.history.RecordedJob;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * P2: a job has one outcome, and its output directory is at all times absent or holds exactly R
 * sorted files. A failed job never has one.
 */
final class AtomicOutputChecker implements Checker {
  @Override
  public String getName() {
    return "P2 atomic output";
  }

  @Override
  public void checkJob(RecordedJob job, Consumer<String> violations) {
    List<OutputSnapshot> outputs = job.listVisibleOutputs();
    if (job.isReportedFailed() && job.findCommitIndex().isPresent()) {
      violations.accept("reported both as committed and as failed");
    }
    if (job.isReportedFailed() && !outputs.isEmpty()) {
      violations.accept("reported as failed, but its output directory was visible");
    }
    if (outputs.size() > 1) {
      violations.accept("the output directory had " + outputs.size() + " different contents");
    }
    JobSubmitted submission = job.getSubmission();
    OutputSnapshot expected = submission.expectedOutput();
    boolean mapOnly = submission.reducerCount() == 0;
    int fileCount =
        mapOnly && expected != null ? expected.files().size() : submission.reducerCount();
    List<String> expectedNames =
        IntStream.range(0, fileCount).mapToObj("part-%05d"::formatted).toList();
    for (OutputSnapshot output : outputs) {
      if (!List.copyOf(output.files().keySet()).equals(expectedNames)) {
        violations.accept("expected " + fileCount + " part files, saw " + output.files().keySet());
      }
      output
          .files()
          .forEach(
              (name, file) -> {
                if (!mapOnly && !file.sorted()) {
                  violations.accept(name + " is not sorted by key");
                }
              });
    }
  }
}
