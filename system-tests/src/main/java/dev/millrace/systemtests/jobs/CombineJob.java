package dev.millrace.systemtests.jobs;

import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import java.util.function.Consumer;

/** Brackets the values of each combine call, so a second or a missing call shows. */
public final class CombineJob extends ProbedJob<String, String> {
  @Override
  public void map(Line line, Emitter<String, String> output) {
    output.getCounter(LINE_COUNTER).increment();
    output.emit(line.getField(0).toString(), line.getField(1).toString());
  }

  @Override
  public void combine(String key, Iterable<String> values, Consumer<String> output) {
    output.accept("(" + String.join(",", values) + ")");
  }

  @Override
  public void reduce(String key, Iterable<String> values, Output output) {
    output.write(String.join("", values));
  }
}
