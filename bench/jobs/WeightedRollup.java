import dev.millrace.api.Emitter;
import dev.millrace.api.JobContext;
import dev.millrace.api.Line;
import dev.millrace.api.SumJob;
import dev.millrace.api.Text;

/** The billing rollup, with {@code rounds} rounds of arithmetic for each event to set its length. */
public class WeightedRollup implements SumJob<WeightedRollup.Key, WeightedRollup.Totals> {
  record Key(Text campaignId, Text hour) {}

  record Totals(long impressions, long clicks, long costMicros) {}

  private int roundCount;
  private long state = 1;

  @Override
  public void setUp(JobContext context) {
    roundCount = Integer.parseInt(context.getParameter("rounds"));
  }

  @Override
  public void map(Line line, Emitter<Key, Totals> output) {
    state = mixBits(state, roundCount);
    Text eventType = line.getField(2);
    long impressions = eventType.contentEquals("impression") ? 1 : 0;
    long clicks = eventType.contentEquals("click") ? 1 : 0;
    output.emit(
        new Key(line.getField(3), line.getField(1).substring(0, 13)),
        new Totals(impressions, clicks, line.getField(9).parseLong()));
  }

  private static long mixBits(long value, int roundCount) {
    for (int i = 0; i < roundCount; i++) {
      value = (value ^ (value >>> 29)) * 0x9E3779B97F4A7C15L;
    }
    return value;
  }
}
