import dev.millrace.api.Emitter;
import dev.millrace.api.Mapper;
import dev.millrace.api.Max;
import dev.millrace.api.Output;
import dev.millrace.api.Reducer;
import dev.millrace.api.Sum;
import dev.millrace.api.Text;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Bills each campaign by the hour, from Parquet, JSON lines or CSV such as events.csv. Rows:
 * campaign, hour, event count, cost in whole cents, highest price.
 */
public class Billing
    implements Mapper<Billing.Event, Billing.Key, Billing.Totals>,
        Reducer<Billing.Key, Billing.Totals> {
  record Event(Text campaignId, Instant eventTime, BigDecimal price) {}

  record Key(Text campaignId, Instant hour) {}

  record Totals(@Sum long eventCount, @Sum BigDecimal cost, @Max BigDecimal highestPrice) {}

  @Override
  public void map(Event event, Emitter<Key, Totals> output) {
    var key = new Key(event.campaignId(), event.eventTime().truncatedTo(ChronoUnit.HOURS));
    output.emit(key, new Totals(1, event.price(), event.price()));
  }

  @Override
  public void reduce(Key key, Iterable<Totals> values, Output output) {
    Totals totals = values.iterator().next(); // The engine has folded the key's values into one.
    BigDecimal cost = totals.cost().setScale(2, RoundingMode.HALF_EVEN);
    output.write(new Totals(totals.eventCount(), cost, totals.highestPrice()));
  }
}
