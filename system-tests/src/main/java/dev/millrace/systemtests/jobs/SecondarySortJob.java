package dev.millrace.systemtests.jobs;

import dev.millrace.api.Emitter;
import dev.millrace.api.GroupBy;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;

/** Sorts each group by a rank with many ties, which emission order must break. */
@GroupBy("name")
public final class SecondarySortJob extends ProbedJob<SecondarySortJob.Key, Long> {
  /** A group and a position within it. */
  public record Key(Text name, long rank) {}

  @Override
  public void map(Line line, Emitter<Key, Long> output) {
    output.getCounter(LINE_COUNTER).increment();
    output.emit(
        new Key(line.getField(0), line.getField(2).parseLong() % 5), line.getField(1).parseLong());
  }

  @Override
  public void reduce(Key key, Iterable<Long> values, Output output) {
    long hash = 0;
    for (long value : values) {
      hash = hash * 1_000_003 + value;
    }
    output.write(hash);
  }
}
