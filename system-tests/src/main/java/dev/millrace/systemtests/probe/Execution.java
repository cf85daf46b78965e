package dev.millrace.systemtests.probe;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A report from user code: attempt {@code number} of {@code epoch} has reached {@code point}. */
public record Execution(String jobId, Point point, int taskIndex, int epoch, int number, long pid) {
  private static final Pattern FORMAT =
      Pattern.compile("(\\S+) (\\w+) (\\d+) \\S+-e(\\d+)-a(\\d+) (\\d+)");

  /** A position in the user's code. */
  public enum Point {
    MAP_START,
    MAP_END,
    REDUCE_START,
    REDUCE_END
  }

  static Execution parse(String line) {
    Matcher fields = FORMAT.matcher(line);
    if (!fields.matches()) {
      throw new IllegalArgumentException("Probe report does not match " + FORMAT + ": " + line);
    }
    return new Execution(
        fields.group(1),
        Point.valueOf(fields.group(2)),
        Integer.parseInt(fields.group(3)),
        Integer.parseInt(fields.group(4)),
        Integer.parseInt(fields.group(5)),
        Long.parseLong(fields.group(6)));
  }

  public boolean isAt(Point expected) {
    return point == expected;
  }
}
