import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.Mapper;
import dev.millrace.api.Text;
import java.time.Instant;

/**
 * Gives names and types to the fields of tab-separated logs. Run it with --output-format parquet.
 */
public class LogsToParquet implements Mapper<Line, Void, LogsToParquet.Event> {
  record Event(
      Text eventId,
      Instant timestamp,
      Text eventType,
      Text campaignId,
      Text creativeId,
      Text publisher,
      Text userId,
      Text country,
      Text device,
      long costMicros,
      Text pageUrl,
      Text userAgent) {}

  @Override
  public void map(Line line, Emitter<Void, Event> output) {
    output.emit(
        null,
        new Event(
            line.getField(0),
            line.getField(1).parseInstant(),
            line.getField(2),
            line.getField(3),
            line.getField(4),
            line.getField(5),
            line.getField(6),
            line.getField(7),
            line.getField(8),
            line.getField(9).parseLong(),
            line.getField(10),
            line.getField(11)));
  }
}
