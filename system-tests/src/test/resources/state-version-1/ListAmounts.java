import dev.millrace.api.*;
import java.nio.file.*;

/** Lists each key's amounts. The last reducer waits for the file that "gate" names. */
public class ListAmounts implements Job<Text, Long> {
  @Override
  public void setUp(JobContext context) throws Exception {
    System.err.println("started " + context.getPhase() + " " + context.getTaskIndex());
    while (context.getPhase() == JobContext.Phase.REDUCE
        && context.getTaskIndex() == 2
        && !Files.exists(Path.of(context.getParameter("gate")))) {
      Thread.sleep(50);
    }
  }

  @Override
  public void map(Line line, Emitter<Text, Long> output) {
    output.emit(line.getField(0), line.getField(1).parseLong());
  }

  @Override
  public void reduce(Text key, Iterable<Long> values, Output output) {
    for (long value : values) {
      output.write(value);
    }
  }
}
