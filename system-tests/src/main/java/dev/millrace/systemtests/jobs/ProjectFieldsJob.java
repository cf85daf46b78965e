package dev.millrace.systemtests.jobs;

import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.MapOnlyJob;
import dev.millrace.api.Text;

/** A map-only job. */
public final class ProjectFieldsJob extends ProbedJob<Text, Text>
    implements MapOnlyJob<Text, Text> {
  @Override
  public void map(Line line, Emitter<Text, Text> output) {
    output.getCounter(LINE_COUNTER).increment();
    output.emit(line.getField(0), line.getField(1));
  }
}
