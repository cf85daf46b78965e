package dev.millrace.engine.pipe;

import dev.millrace.engine.pipe.ShellSyntax.Body;
import dev.millrace.engine.pipe.ShellSyntax.Command;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Checks the statuses that bash discards: those of process substitutions, and of the background
 * jobs that a plain {@code wait} awaits. Each passes its status to supervisor.sh's {@code
 * millrace_record} before it releases its pipes.
 */
final class BackgroundChecks {
  /** Opens two subshells. The trap runs also under {@code set -e}, and replaces no other trap. */
  @SuppressWarnings("InlineFormatString") // The constant has its own documentation.
  private static final String CHECK =
      "( { trap '{ millrace_record $? %d || :; } 2>/dev/null' EXIT; } 2>/dev/null; ( ";

  /** Such a command reads the statuses itself, or signals a process that a check would replace. */
  private static final Pattern PROCESS_CONTROL =
      Pattern.compile("\\$\\{?!|\\b(p?kill|killall|jobs|disown)\\b");

  /** A command without an error message, such as {@code cat optional.tsv}, is meant to fail. */
  private static final Pattern DISCARDED_ERRORS = Pattern.compile("(2|&)> */dev/null|2>&-");

  private static final Pattern INHERITED_INPUT = Pattern.compile("<& *0");

  private final String text;
  private final ShellSyntax syntax;
  private final ShellInsertions insertions = new ShellInsertions();

  private BackgroundChecks(String text, ShellSyntax syntax) {
    this.text = text;
    this.syntax = syntax;
  }

  /** Returns {@code command} with the checks; unchanged if it needs none. */
  static String insertChecks(String command) {
    if (PROCESS_CONTROL.matcher(command).find()) {
      return command;
    }
    return ShellSyntax.parseCommand(command)
        .map(
            syntax -> {
              var checks = new BackgroundChecks(command, syntax);
              syntax.getBackgroundBodies().forEach(checks::checkBody);
              return checks.insertions.applyTo(command);
            })
        .orElse(command);
  }

  private void checkBody(Body body) {
    // A substitution of only a redirection, <(< file), copies the file.
    if (!body.lastPipelines().isEmpty()
        && !(body.isSimpleCommand("") && text.startsWith("<", body.start()))) {
      checkStages(body);
      insertCheck(body.start(), body.end());
    }
  }

  /** In {@code a || b}, a failure of {@code a} is handled. */
  private void checkStages(Body body) {
    List<Command> stages =
        body.lastPipelines().isEmpty() ? List.of() : body.lastPipelines().getLast();
    for (Command stage : stages) {
      stage.bodies().forEach(this::checkStages);
      if (stages.size() > 1 && !syntax.isDrainedGroup(stages.getFirst())) {
        insertCheck(stage.start(), stage.end());
      }
    }
  }

  private void insertCheck(int start, int end) {
    String command = text.substring(start, end);
    if (!DISCARDED_ERRORS.matcher(command).find()) {
      // Bash gives a background job no stdin unless it redirects it.
      String input = INHERITED_INPUT.matcher(command).find() ? " <&0" : "";
      int maxSuccessStatus = syntax.hasPredicate(start, end) ? 1 : 0;
      insertions.insertPrefix(start, CHECK.formatted(maxSuccessStatus));
      insertions.insertText(end, " ) )" + input);
    }
  }
}
