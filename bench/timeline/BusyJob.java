import dev.millrace.api.*;

/**
 * A full shuffle that the processors limit: {@code map} and {@code reduce} each hash every line
 * {@code --param rounds=N} times. Lines are {@code key,amount,padding}.
 */
public class BusyJob implements Job<String, String> {
  private int roundCount;
  private long hash;

  @Override
  public void setUp(JobContext context) {
    roundCount = Integer.parseInt(context.getParameter("rounds", "1"));
  }

  @Override
  public void map(Line line, Emitter<String, String> output) {
    String[] fields = line.toString().split(",", 2);
    hashText(fields[1]);
    output.emit(fields[0], fields[1]);
  }

  @Override
  public void reduce(String key, Iterable<String> values, Output output) {
    long total = 0;
    for (String value : values) {
      hashText(value);
      total += Long.parseLong(value.split(",", 2)[0]);
    }
    output.write(Long.toString(total));
  }

  private void hashText(String text) {
    for (int round = 0; round < roundCount; round++) {
      for (int index = 0; index < text.length(); index++) {
        hash = Long.rotateLeft(hash * 31, 7) ^ text.charAt(index);
      }
    }
  }
}
