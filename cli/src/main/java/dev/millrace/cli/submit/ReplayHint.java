package dev.millrace.cli.submit;

import dev.millrace.runtime.pipe.ShellWords;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Adds the command that replays a bad record to the message that reports it. */
public final class ReplayHint {
  private static final Pattern BAD_RECORD =
      Pattern.compile("Bad record in (.+?) at offset (\\d+):");

  /** A pipeline has no replay. */
  private static final Pattern STAGE_FAILURE = Pattern.compile("^(Job \\S+ failed: )?Stage \\S+: ");

  private ReplayHint() {}

  /**
   * Returns {@code failure}, with the replay command if it reports a bad record.
   *
   * @param arguments the command line that ran the job, without the program's name
   */
  public static String appendHint(String failure, List<String> arguments) {
    Matcher matcher = BAD_RECORD.matcher(failure);
    if (!matcher.find()
        || failure.lines().anyMatch(STAGE_FAILURE.asPredicate())
        || arguments.stream().anyMatch(argument -> argument.startsWith("--replay"))) {
      return failure;
    }
    List<String> option = List.of("--replay", matcher.group(1) + ":" + matcher.group(2));
    if (arguments.isEmpty()) {
      return failure
          + "\nTo replay this split locally, repeat the job's command with: "
          + ShellWords.quoteWords(option);
    }
    List<String> command = new ArrayList<>(arguments);
    for (int index = 1; index < command.size(); index++) {
      if (command.get(index - 1).equals("--catalog-option")
          || command.get(index).startsWith("--catalog-option=")) {
        command.set(
            index,
            command
                .get(index)
                .replaceFirst("(?s)(\\.(?!warehouse=|prefix=)[^.=]+=)(?!env:).*", "$1***"));
      }
    }
    command.addAll(option);
    return failure
        + "\nTo skip and save up to N such records, pass --max-bad-records N."
        + "\nTo replay this split locally (add --debug for a debugger):\n  millrace "
        + ShellWords.quoteWords(command);
  }
}
