import dev.millrace.api.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Stands for a job on separate machines: each line takes a millisecond of waiting, so that many
 * workers can share a few processors. Lines are {@code key,amount,padding}. With {@code --param
 * full=true}, the padding is shuffled too.
 */
public class PacedJob implements Job<String, String> {
  private boolean shufflesPadding;

  @Override
  public void setUp(JobContext context) {
    shufflesPadding = Boolean.parseBoolean(context.getParameter("full", "false"));
  }

  @Override
  public void map(Line line, Emitter<String, String> output) {
    LockSupport.parkNanos(1_000_000);
    String[] fields = line.toString().split(",", 3);
    output.emit(fields[0], shufflesPadding ? fields[1] + "," + fields[2] : fields[1]);
  }

  @Override
  public void reduce(String key, Iterable<String> values, Output output) {
    long total = 0;
    for (String value : values) {
      total += Long.parseLong(value.split(",", 2)[0]);
    }
    output.write(Long.toString(total));
  }
}
