import dev.millrace.api.Emitter;
import dev.millrace.api.GroupBy;
import dev.millrace.api.Job;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;
import java.time.Instant;

/**
 * Joins each click with its user's latest impression. Clicks are the files in a directory named
 * "clicks". Rows: user_id, click event_id, impression event_id, impression campaign_id.
 */
@GroupBy("userId")
public class ClickAttribution implements Job<ClickAttribution.Key, ClickAttribution.Event> {
  record Key(Text userId, Instant time, boolean isClick) {}

  record Event(boolean isClick, Text eventId, Text campaignId) {}

  @Override
  public void map(Line line, Emitter<Key, Event> output) {
    boolean isClick = line.getInputPath().contains("/clicks/");
    output.emit(
        new Key(line.getField(6), line.getField(1).parseInstant(), isClick),
        new Event(isClick, line.getField(0), line.getField(3)));
  }

  @Override
  public void reduce(Key firstKey, Iterable<Event> events, Output output) {
    Event impression = null;
    for (Event event : events) {
      if (!event.isClick()) {
        impression = event;
      } else if (impression == null) {
        output.getCounter("unattributed clicks").increment();
      } else {
        output.write(event.eventId(), impression.eventId(), impression.campaignId());
      }
    }
  }
}
