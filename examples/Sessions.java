import dev.millrace.api.Emitter;
import dev.millrace.api.GroupBy;
import dev.millrace.api.Job;
import dev.millrace.api.JobContext;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;
import java.time.Duration;
import java.time.Instant;

/** Splits each user's events into sessions. Rows: user_id, start, duration_millis, event_count. */
@GroupBy("userId")
public class Sessions implements Job<Sessions.Key, Long> {
  record Key(Text userId, long timeMillis) {}

  private long timeoutMillis;

  @Override
  public void setUp(JobContext context) {
    timeoutMillis = Duration.parse(context.getParameter("timeout", "PT30M")).toMillis();
  }

  @Override
  public void map(Line line, Emitter<Key, Long> output) {
    long timeMillis = line.getField(1).parseInstant().toEpochMilli();
    output.emit(new Key(line.getField(6), timeMillis), timeMillis);
  }

  @Override
  public void reduce(Key firstKey, Iterable<Long> times, Output output) {
    long start = firstKey.timeMillis();
    long end = start;
    long eventCount = 0;
    for (long time : times) {
      if (time - end > timeoutMillis) {
        output.write(Instant.ofEpochMilli(start).toString(), end - start, eventCount);
        start = time;
        eventCount = 0;
      }
      end = time;
      eventCount++;
    }
    output.write(Instant.ofEpochMilli(start).toString(), end - start, eventCount);
  }
}
