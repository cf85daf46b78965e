package dev.millrace.engine.pipe;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/** Finds the data files that a command provably only reads, unlike a log or a file of state. */
final class NamedInputs {
  private static final Pattern READER =
      Pattern.compile("(.*/)?([a-z]?cat|paste|join|comm|cut|sort|jq|sed|[gmn]?awk|[efz]?grep)");

  /** With {@code sed -i} or {@code sort -o}, a reader writes. */
  private static final Pattern WRITING_COMMAND =
      Pattern.compile("(?s)(\\S*/)?(sed|sort|g?awk)( .*)? (-[a-zA-Z]*[io]|--in-place|--output).*");

  /** The machine's configuration and credentials may change without changing a result. */
  private static final Pattern CONFIGURATION = Pattern.compile("/(etc|run|var/run)/.*|.*/\\.\\w.*");

  private NamedInputs() {}

  /** Returns their words, without quotes. */
  static List<String> listInputWords(String command, ShellSyntax syntax) {
    if (syntax.runsCommand(0, command.length(), "sleep .*")) {
      return List.of(); // It may be polling a file.
    }
    List<String> words = new ArrayList<>(syntax.getRedirectedInputs());
    for (ShellSyntax.Command simpleCommand : syntax.getSimpleCommands()) {
      List<String> arguments = simpleCommand.words();
      if (!arguments.isEmpty()
          && syntax.isInFirstPipeline(simpleCommand.start()) // A program may write the file.
          && READER.matcher(arguments.getFirst()).matches()
          && !WRITING_COMMAND.matcher(String.join(" ", arguments)).matches()) {
        words.addAll(arguments.subList(1, arguments.size()));
      }
    }
    words.replaceAll(ShellWords::removeQuotes);
    String unquoted = ShellWords.removeQuotes(command);
    return words.stream()
        .distinct()
        .filter(word -> countOccurrences(word, unquoted) <= Collections.frequency(words, word))
        .toList();
  }

  static boolean isConfiguration(String path) {
    return CONFIGURATION.matcher(path).matches();
  }

  private static long countOccurrences(String word, String command) {
    return Pattern.compile(Pattern.quote(word) + "(?![\\w.-])").matcher(command).results().count();
  }
}
