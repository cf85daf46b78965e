package dev.millrace.engine.pipe;

import dev.millrace.engine.pipe.ShellSyntax.Body;
import dev.millrace.engine.pipe.ShellSyntax.Command;
import dev.millrace.engine.pipe.ShellSyntax.Job;
import dev.millrace.engine.pipe.ShellSyntax.Substitution;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Passes the statuses that bash discards to supervisor.sh's {@code millrace_record}: those of
 * process substitutions, and of the background jobs that a plain {@code wait} awaits. A job is
 * never enclosed as a whole, because its form decides whether it inherits stdin.
 */
@SuppressWarnings("InlineFormatString") // The constants have their own documentation.
final class BackgroundChecks {
  /**
   * Opens two subshells, and restores {@code $?}. The trap runs also under {@code set -e}, and
   * replaces no other trap. Without the space, a subshell's parenthesis would start arithmetic.
   */
  private static final String CHECK =
      " ( { millrace_status=$?; trap '{ millrace_record $? %d || :; } 2>/dev/null' EXIT;"
          + " [ \"$millrace_status\" = 0 ] || (exit \"$millrace_status\") && :; } 2>/dev/null; ( ";

  /** Follows the ampersand of a job, and lists it for {@code millrace_wait}. */
  private static final String REGISTRATION =
      " { millrace_jobs=\"${millrace_jobs-} ${BASHPID-}:$!:%d\"; } 2>/dev/null; ";

  private static final Pattern QUOTED_TEXT =
      Pattern.compile("(?s)\\\\.|'[^']*+'|(\"(?:[^\"\\\\]|\\\\.)*+\")");
  private static final Pattern LAST_PROCESS_ID = Pattern.compile("\\$!|\\$\\{!\\}");

  /** Such a command ends a job on purpose, or reads its status itself. */
  private static final String JOB_CONTROL =
      "(?s)((trap|xargs|builtin|command) .*\\b|\\S*/)?(p?kill|killall|disown)(\\W.*)?|wait (?!-n$).*";

  /** A command without an error message, such as {@code cat optional.tsv}, is meant to fail. */
  private static final Pattern DISCARDED_ERRORS = Pattern.compile("(2|&)> */dev/null|2>&-");

  private static final Pattern REDIRECTED_OUTPUT = Pattern.compile("(?<![2-9>])>(?!\\(|&[3-9])");

  /** These need the shell that has the jobs, or return the status of an earlier test. */
  private static final String SHELL_CONTROL =
      "(?s)(wait|jobs|exit|return|false|break|continue)( .*)?";

  private final String text;
  private final ShellSyntax syntax;
  private final ShellInsertions insertions = new ShellInsertions();
  private final Map<String, Integer> checkedCallCountsByName = new HashMap<>();

  private BackgroundChecks(String text, ShellSyntax syntax) {
    this.text = text;
    this.syntax = syntax;
  }

  /** Returns {@code command} with the checks; unchanged if it needs none. */
  static String insertChecks(String command) {
    String expandedText =
        QUOTED_TEXT
            .matcher(command)
            .replaceAll(
                match -> match.group(1) == null ? "" : Matcher.quoteReplacement(match.group()));
    if (LAST_PROCESS_ID.matcher(expandedText).find()) {
      return command; // It reads the statuses itself, or signals a process that a check would hide.
    }
    return ShellSyntax.parseCommand(command)
        .map(
            syntax -> {
              var checks = new BackgroundChecks(command, syntax);
              checks.checkJobs();
              syntax.getSubstitutions().forEach(checks::checkSubstitution);
              return checks.insertions.applyTo(command);
            })
        .orElse(command);
  }

  private void checkJobs() {
    List<Command> waits =
        syntax.getSimpleCommands().stream()
            .filter(command -> command.words().equals(List.of("wait")))
            .toList();
    if (waits.isEmpty() || syntax.runsCommand(0, text.length(), JOB_CONTROL)) {
      return;
    }
    for (Command wait : waits) {
      insertions.insertPrefix(wait.start(), "{ { millrace_wait || :; } 2>/dev/null; ");
      insertions.insertText(wait.end(), "; }");
    }
    syntax.getAwaitedJobs().forEach(job -> checkStages(job.body()));
    for (Job job : syntax.getJobs()) {
      Body body = job.body();
      if (!body.lastPipelines().isEmpty() && !discardsErrors(body.start(), body.end())) {
        int maxSuccessStatus = syntax.hasPredicate(body.start(), body.end()) ? 1 : 0;
        insertions.insertPrefix(job.end(), REGISTRATION.formatted(maxSuccessStatus));
      }
    }
  }

  private void checkSubstitution(Substitution substitution) {
    Body body = substitution.body();
    if (body.lastPipelines().isEmpty()) {
      return;
    }
    String unquoted = QUOTED_TEXT.matcher(text.substring(body.start(), body.end())).replaceAll("");
    // Nothing awaits a consumer that has released stdout, and <(< file) copies the file.
    if (!(substitution.isConsumer() && REDIRECTED_OUTPUT.matcher(unquoted).find())
        && !(body.isSimpleCommand("") && unquoted.startsWith("<"))) {
      checkStages(body);
      // In a subshell, wait would not know the jobs.
      if (!syntax.runsCommand(body.start(), body.end(), "wait( .*)?")) {
        insertCheck(body.start(), body.end());
      }
    }
  }

  private void checkStages(Body body) {
    boolean hasStderr = !discardsErrors(body.start(), body.end());
    checkStages(body, hasStderr, hasStderr && syntax.hasPredicate(body.start(), body.end()));
  }

  /**
   * In {@code a || b}, a failure of {@code a} is handled.
   *
   * @param checksLastCommand whether a simple command needs its own check, because a test beside it
   *     would excuse its status 1. Nothing may follow it in its shell, as it moves to a subshell
   */
  private void checkStages(Body body, boolean checksFunctions, boolean checksLastCommand) {
    List<Command> stages =
        body.lastPipelines().isEmpty() ? List.of() : body.lastPipelines().getLast();
    for (Command stage : stages) {
      stage
          .bodies()
          .forEach(
              inner -> checkStages(inner, checksFunctions, checksLastCommand && !isLoop(stage)));
      if (checksFunctions) {
        checkFunction(stage);
      }
      if (stages.size() > 1
          ? !syntax.isDrainedGroup(stages.getFirst())
          : checksLastCommand && runsProgram(stage)) {
        insertCheck(stage.start(), stage.end());
      }
    }
  }

  /**
   * Checks a function at its last call, unless another mention of its name may handle a failure.
   */
  private void checkFunction(Command call) {
    List<Command> definitions = syntax.listDefinitions(call);
    if (definitions.size() == 1
        && !discardsErrors(definitions.getFirst().start(), definitions.getFirst().end())) {
      String name = call.words().getFirst();
      Pattern mention = Pattern.compile("(?<![\\w./-])" + Pattern.quote(name) + "(?![\\w./-])");
      int callCount = checkedCallCountsByName.merge(name, 1, Integer::sum);
      if (callCount + 1 == countMentions(mention) && !name.matches(".*[$`].*")) {
        definitions.getFirst().bodies().forEach(inner -> checkStages(inner, true, false));
      }
    }
  }

  /** Omits those in the quoted program of awk and the like, which cannot call a function. */
  private long countMentions(Pattern mention) {
    return mention.matcher(text).results().count()
        - syntax.getSimpleCommands().stream()
            .map(Command::words)
            .filter(
                words ->
                    !words.isEmpty() && words.getFirst().matches("[gm]?awk|sed|jq|perl|python3?"))
            .flatMap(List::stream)
            .filter(word -> word.matches("'[^']*'"))
            .flatMap(word -> mention.matcher(word).results())
            .count();
  }

  private boolean isLoop(Command command) {
    return text.startsWith("for", command.start()) || text.startsWith("select", command.start());
  }

  private boolean runsProgram(Command command) {
    return !command.words().isEmpty()
        && command.words().stream().noneMatch(word -> word.matches("(?is).*grep.*"))
        && !syntax.hasPredicate(command.start(), command.end())
        && !syntax.runsCommand(command.start(), command.end(), SHELL_CONTROL);
  }

  /** The check would replace {@code PIPESTATUS}. */
  private void insertCheck(int start, int end) {
    if (!discardsErrors(start, end) && !text.substring(start, end).contains("PIPESTATUS")) {
      insertions.insertPrefix(start, CHECK.formatted(syntax.hasPredicate(start, end) ? 1 : 0));
      insertions.insertText(end, " ) )");
    }
  }

  private boolean discardsErrors(int start, int end) {
    return DISCARDED_ERRORS.matcher(text).region(start, end).find();
  }
}
