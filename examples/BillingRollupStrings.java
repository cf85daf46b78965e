import dev.millrace.api.Emitter;
import dev.millrace.api.Job;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;
import java.time.temporal.ChronoUnit;

/** The billing rollup with String.split, String keys and String values. */
public class BillingRollupStrings implements Job<String, String> {
  @Override
  public void map(Line line, Emitter<String, String> output) {
    String[] fields = line.toString().split("\t");
    String hour = Text.of(fields[1]).truncateTimestamp(ChronoUnit.HOURS).toString();
    String eventType = fields[2].trim();
    if (!eventType.equals("impression") && !eventType.equals("click")) {
      throw new IllegalArgumentException("event type is neither impression nor click");
    }
    // A cost that fails here is a bad record that can be skipped; in reduce it would fail the job.
    long costMicros = Long.parseLong(fields[9]);
    output.emit(fields[3].trim() + "\t" + hour, eventType + "\t" + costMicros);
  }

  @Override
  public void reduce(String campaignAndHour, Iterable<String> events, Output output) {
    long impressions = 0;
    long clicks = 0;
    long costMicros = 0;
    for (String event : events) {
      String[] fields = event.split("\t");
      impressions += fields[0].equals("impression") ? 1 : 0;
      clicks += fields[0].equals("click") ? 1 : 0;
      costMicros = Math.addExact(costMicros, Long.parseLong(fields[1]));
    }
    output.write(impressions + "\t" + clicks + "\t" + costMicros);
  }
}
