package dev.millrace.systemtests.check;

import dev.millrace.systemtests.history.HistoryEvent.OutputObserved;
import dev.millrace.systemtests.history.RecordedJob;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * P3: every read that begins after a job was reported committed finds the same output, whatever was
 * lost in between.
 */
final class DurableOutputChecker implements Checker {
  @Override
  public String getName() {
    return "P3 durable output";
  }

  @Override
  public void checkJob(RecordedJob job, Consumer<String> violations) {
    OptionalInt commitIndex = job.findCommitIndex();
    if (commitIndex.isEmpty()) {
      return;
    }
    List<OutputObserved> reads =
        job.listEvents(OutputObserved.class).stream()
            .filter(read -> read.startIndex() > commitIndex.getAsInt())
            .toList();
    if (reads.isEmpty()) {
      violations.accept("the output could not be read after the commit");
    }
    for (OutputObserved read : reads) {
      if (read.output() == null) {
        violations.accept("the output was absent after the commit");
      } else if (!read.output().equals(reads.getFirst().output())) {
        violations.accept("the output changed after the commit");
      }
    }
  }
}
