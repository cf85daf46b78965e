import dev.millrace.api.Emitter;
import dev.millrace.api.Job;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;

/** Writes each user's events together, in input order. */
public class GroupByUser implements Job<Text, Text> {
  @Override
  public void map(Line line, Emitter<Text, Text> output) {
    Text userId = line.getField(6);
    output.emit(userId, line.getText());
  }

  @Override
  public void reduce(Text userId, Iterable<Text> events, Output output) {
    for (Text event : events) {
      output.write(event);
    }
  }
}
