import dev.millrace.api.*;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Bills each campaign by the hour. */
public class Rollup implements Mapper<Rollup.Event, Rollup.Key, Rollup.Totals> {
  record Event(Text campaignId, Instant eventTime, BigDecimal price) {}

  record Key(Text campaignId, Instant hour) {}

  record Totals(@Sum long eventCount, @Sum BigDecimal cost, @Max BigDecimal highestPrice) {}

  @Override
  public void map(Event event, Emitter<Key, Totals> output) {
    var key = new Key(event.campaignId(), event.eventTime().truncatedTo(ChronoUnit.HOURS));
    output.emit(key, new Totals(1, event.price(), event.price()));
  }
}
