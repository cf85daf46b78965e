import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.SumJob;
import dev.millrace.api.Text;
import java.time.temporal.ChronoUnit;

/** The billing rollup over JSON lines. */
public class BillingRollupJson implements SumJob<BillingRollupJson.Key, BillingRollupJson.Totals> {
  record Key(Text campaignId, Text hour) {}

  record Totals(long impressions, long clicks, long costMicros) {}

  @Override
  public void map(Line line, Emitter<Key, Totals> output) {
    Text hour = line.getJsonField("timestamp").truncateTimestamp(ChronoUnit.HOURS);
    Text eventType = line.getJsonField("event_type").trim();
    Text campaignId = line.getJsonField("campaign_id").trim();
    long impressions = eventType.contentEquals("impression") ? 1 : 0;
    long clicks = eventType.contentEquals("click") ? 1 : 0;
    if (impressions + clicks == 0) {
      throw new IllegalArgumentException("event type is neither impression nor click");
    }
    long costMicros = line.getJsonField("cost_micros").parseLong();
    output.emit(new Key(campaignId, hour), new Totals(impressions, clicks, costMicros));
  }
}
