package dev.millrace.systemtests.jobs;

import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.SumJob;
import dev.millrace.api.Text;

/** Exercises the engine's own aggregation, as the billing rollup does. */
public final class SumAmountsJob extends ProbedJob<Text, SumAmountsJob.Totals>
    implements SumJob<Text, SumAmountsJob.Totals> {
  /** The sums of one key. */
  public record Totals(long lineCount, long amount) {}

  @Override
  public void map(Line line, Emitter<Text, Totals> output) {
    output.getCounter(LINE_COUNTER).increment();
    output.emit(line.getField(0), new Totals(1, line.getField(2).parseLong()));
  }
}
