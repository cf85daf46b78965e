package dev.millrace.systemtests.jobs;

import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;

/** A nondeterministic job: every value carries {@code <map index:attempt>}. */
public final class StampAttemptJob extends ProbedJob<Text, String> {
  @Override
  public void map(Line line, Emitter<Text, String> output) {
    output.getCounter(LINE_COUNTER).increment();
    output.emit(
        line.getField(0), line.getField(1) + "<" + getTaskIndex() + ":" + getAttemptName() + ">");
  }

  @Override
  public void reduce(Text key, Iterable<String> values, Output output) {
    for (String value : values) {
      output.write(value);
    }
  }
}
