import dev.millrace.api.*;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Optional;

/** A rollup with a key of five components, a product of decimals and a maximum of instants. */
public class WideRollup implements Mapper<WideRollup.Event, WideRollup.Key, WideRollup.Totals> {
  record Event(
      long advertiserId,
      String campaignId,
      Instant eventTime,
      Optional<String> country,
      String device,
      String eventType,
      BigDecimal price,
      BigDecimal exchangeRate) {}

  record Key(
      long advertiserId,
      String campaignId,
      LocalDate day,
      Optional<String> country,
      String device) {}

  record Totals(
      @Sum long eventCount,
      @Sum long clickCount,
      @Sum BigDecimal cost,
      @Sum BigDecimal convertedCost,
      @Min BigDecimal lowestPrice,
      @Max Instant lastEventTime) {}

  @Override
  public void map(Event event, Emitter<Key, Totals> output) {
    LocalDate day = LocalDate.ofInstant(event.eventTime(), ZoneOffset.UTC);
    output.emit(
        new Key(event.advertiserId(), event.campaignId(), day, event.country(), event.device()),
        new Totals(
            1,
            event.eventType().equals("click") ? 1 : 0,
            event.price(),
            event.price().multiply(event.exchangeRate()),
            event.price(),
            event.eventTime()));
  }
}
