import dev.millrace.api.Emitter;
import dev.millrace.api.Job;
import dev.millrace.api.Line;
import dev.millrace.api.Output;

/** The billing rollup with only String.split, String keys and String values. */
public class BillingRollupStrings implements Job<String, String> {
  @Override
  public void map(Line line, Emitter<String, String> output) {
    String[] fields = line.toString().split("\t");
    output.emit(fields[3] + "\t" + fields[1].substring(0, 13), fields[2] + "\t" + fields[9]);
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
