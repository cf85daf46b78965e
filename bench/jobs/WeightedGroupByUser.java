import dev.millrace.api.Emitter;
import dev.millrace.api.Job;
import dev.millrace.api.JobContext;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;

/** GroupByUser, with {@code rounds} rounds of arithmetic for each event, a tenth of them in reduce. */
public class WeightedGroupByUser implements Job<Text, Text> {
  private int roundCount;
  private long state = 1;

  @Override
  public void setUp(JobContext context) {
    roundCount = Integer.parseInt(context.getParameter("rounds"));
  }

  @Override
  public void map(Line line, Emitter<Text, Text> output) {
    state = mixBits(state, roundCount - roundCount / 10);
    output.emit(line.getField(6), line.getText());
  }

  @Override
  public void reduce(Text userId, Iterable<Text> events, Output output) {
    for (Text event : events) {
      state = mixBits(state, roundCount / 10);
      output.write(event);
    }
  }

  private static long mixBits(long value, int roundCount) {
    for (int i = 0; i < roundCount; i++) {
      value = (value ^ (value >>> 29)) * 0x9E3779B97F4A7C15L;
    }
    return value;
  }
}
