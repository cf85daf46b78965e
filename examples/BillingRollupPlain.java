import dev.millrace.api.Emitter;
import dev.millrace.api.Job;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;
import java.time.temporal.ChronoUnit;

/** The billing rollup with its own reduce, so that every event is shuffled. */
public class BillingRollupPlain implements Job<BillingRollupPlain.Key, BillingRollupPlain.Totals> {
  record Key(Text campaignId, Text hour) {}

  record Totals(long impressions, long clicks, long costMicros) {}

  @Override
  public void map(Line line, Emitter<Key, Totals> output) {
    Text hour = line.getField(1).truncateTimestamp(ChronoUnit.HOURS);
    Text eventType = line.getField(2).trim();
    Text campaignId = line.getField(3).trim();
    long impressions = eventType.contentEquals("impression") ? 1 : 0;
    long clicks = eventType.contentEquals("click") ? 1 : 0;
    if (impressions + clicks == 0) {
      throw new IllegalArgumentException("event type is neither impression nor click");
    }
    long costMicros = line.getField(9).parseLong();
    output.emit(new Key(campaignId, hour), new Totals(impressions, clicks, costMicros));
  }

  @Override
  public void reduce(Key key, Iterable<Totals> events, Output output) {
    long impressions = 0;
    long clicks = 0;
    long costMicros = 0;
    for (Totals event : events) {
      impressions += event.impressions();
      clicks += event.clicks();
      costMicros = Math.addExact(costMicros, event.costMicros());
    }
    output.write(new Totals(impressions, clicks, costMicros));
  }
}
