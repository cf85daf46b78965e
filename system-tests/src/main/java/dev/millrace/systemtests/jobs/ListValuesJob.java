package dev.millrace.systemtests.jobs;

import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;

/** Writes each key's values with their positions, so a lost, repeated or reordered value shows. */
public final class ListValuesJob extends ProbedJob<Text, Text> {
  @Override
  public void map(Line line, Emitter<Text, Text> output) {
    output.getCounter(LINE_COUNTER).increment();
    output.emit(line.getField(0), line.getText());
  }

  @Override
  public void reduce(Text key, Iterable<Text> values, Output output) {
    long position = 0;
    for (Text value : values) {
      output.write(position++ + " " + value);
    }
    output.getCounter(VALUE_COUNTER).add(position);
  }
}
