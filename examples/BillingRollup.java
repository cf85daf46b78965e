import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.SumJob;
import dev.millrace.api.Text;

/** Totals the impressions, clicks and cost of each campaign in each hour. */
public class BillingRollup implements SumJob<BillingRollup.Key, BillingRollup.Totals> {
  record Key(Text campaignId, Text hour) {}

  record Totals(long impressions, long clicks, long costMicros) {}

  @Override
  public void map(Line line, Emitter<Key, Totals> output) {
    Text hour = line.getField(1).substring(0, 13);
    Text eventType = line.getField(2);
    Text campaignId = line.getField(3);
    long impressions = eventType.contentEquals("impression") ? 1 : 0;
    long clicks = eventType.contentEquals("click") ? 1 : 0;
    long costMicros = line.getField(9).parseLong();
    output.emit(new Key(campaignId, hour), new Totals(impressions, clicks, costMicros));
  }
}
