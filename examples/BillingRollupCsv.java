import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.SumJob;
import dev.millrace.api.Text;

/** The billing rollup over quoted CSV. Run it with --header. */
public class BillingRollupCsv implements SumJob<BillingRollupCsv.Key, BillingRollupCsv.Totals> {
  record Key(Text campaignId, Text hour) {}

  record Totals(long impressions, long clicks, long costMicros) {}

  @Override
  public void map(Line line, Emitter<Key, Totals> output) {
    Text hour = line.getCsvField("timestamp").substring(0, 13);
    Text eventType = line.getCsvField("event_type");
    Text campaignId = line.getCsvField("campaign_id");
    long impressions = eventType.contentEquals("impression") ? 1 : 0;
    long clicks = eventType.contentEquals("click") ? 1 : 0;
    long costMicros = line.getCsvField("cost_micros").parseLong();
    output.emit(new Key(campaignId, hour), new Totals(impressions, clicks, costMicros));
  }
}
