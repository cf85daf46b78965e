import dev.millrace.api.*;
import java.nio.file.*;

/** Sums each key's amounts. The last map waits for the file that "gate" names. */
public class SumAmounts implements SumJob<Text, Long> {
  @Override
  public void setUp(JobContext context) throws Exception {
    while (context.getPhase() == JobContext.Phase.MAP
        && context.getTaskIndex() == 2
        && !Files.exists(Path.of(context.getParameter("gate")))) {
      Thread.sleep(50);
    }
  }

  @Override
  public void map(Line line, Emitter<Text, Long> output) {
    output.emit(line.getField(0), line.getField(1).parseLong());
  }
}
