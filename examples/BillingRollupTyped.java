import dev.millrace.api.Emitter;
import dev.millrace.api.Mapper;
import dev.millrace.api.Sum;
import dev.millrace.api.Text;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** BillingRollup for input with named columns, such as the output of LogsToParquet. */
public class BillingRollupTyped
    implements Mapper<BillingRollupTyped.Event, BillingRollupTyped.Key, BillingRollupTyped.Totals> {
  record Event(Instant timestamp, Text eventType, Text campaignId, long costMicros) {}

  record Key(Text campaignId, Instant hour) {}

  record Totals(@Sum long impressions, @Sum long clicks, @Sum long costMicros) {}

  @Override
  public void map(Event event, Emitter<Key, Totals> output) {
    var key = new Key(event.campaignId().trim(), event.timestamp().truncatedTo(ChronoUnit.HOURS));
    Text eventType = event.eventType().trim();
    long impressions = eventType.contentEquals("impression") ? 1 : 0;
    long clicks = eventType.contentEquals("click") ? 1 : 0;
    if (impressions + clicks == 0) {
      throw new IllegalArgumentException("event type is neither impression nor click");
    }
    output.emit(key, new Totals(impressions, clicks, event.costMicros()));
  }
}
