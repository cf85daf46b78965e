import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.SumJob;
import dev.millrace.api.Text;
import java.time.temporal.ChronoUnit;

/** Totals the impressions, clicks and cost of each campaign in each hour of UTC. */
public class BillingRollup implements SumJob<BillingRollup.Key, BillingRollup.Totals> {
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
}
