package dev.millrace.systemtests.jobs;

import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;

/** Fails deterministically in partition 0, while the other partitions succeed. */
public final class FailingJob extends ProbedJob<Text, Text> {
  @Override
  public void map(Line line, Emitter<Text, Text> output) {
    output.emit(line.getField(0), line.getField(1));
  }

  @Override
  public void reduce(Text key, Iterable<Text> values, Output output) {
    if (getTaskIndex() == 0) {
      throw new IllegalStateException("Partition 0 always fails");
    }
    output.write();
  }
}
