import dev.millrace.api.Emitter;
import dev.millrace.api.JobContext;
import dev.millrace.api.Line;
import dev.millrace.api.MapOnlyJob;
import dev.millrace.api.Text;
import java.util.regex.Pattern;

/** Copies the lines that match --param pattern=REGEX, without a shuffle. */
public class Grep implements MapOnlyJob<Text, Void> {
  private Pattern pattern;

  @Override
  public void setUp(JobContext context) {
    pattern = Pattern.compile(context.getParameter("pattern"));
  }

  @Override
  public void map(Line line, Emitter<Text, Void> output) {
    if (pattern.matcher(line.toString()).find()) {
      output.emit(line.getText(), null);
    }
  }
}
