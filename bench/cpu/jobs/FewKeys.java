import dev.millrace.api.*;
import java.math.BigDecimal;

/** Totals for each device and event type: six keys. */
public class FewKeys implements Mapper<FewKeys.Event, FewKeys.Key, FewKeys.Totals> {
  record Event(Text device, Text eventType, BigDecimal price) {}

  record Key(Text device, Text eventType) {}

  record Totals(@Sum long eventCount, @Sum BigDecimal cost) {}

  @Override
  public void map(Event event, Emitter<Key, Totals> output) {
    output.emit(new Key(event.device(), event.eventType()), new Totals(1, event.price()));
  }
}
