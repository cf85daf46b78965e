package dev.millrace.engine.pipe;

import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the words and operators of a bash command, and skips its comments and here-documents. */
final class ShellScanner {
  private static final String METACHARACTERS = " \t\n|&;()<>";
  private static final Pattern BLANKS = Pattern.compile("(?:[ \t]|\\\\\n)*+(?:#[^\n]*+)?");
  private static final Pattern QUOTED_TEXT =
      Pattern.compile("(?s)'[^']*+'|\\$'(?:[^'\\\\]|\\\\.)*+'");
  private static final Pattern ESCAPED_TEXT =
      Pattern.compile("(?s)\\\\.|\\$\\$|`(?:[^`\\\\]|\\\\.)*+`");

  /** Consumes the commands of a substitution, up to its closing parenthesis. */
  interface SubstitutionParser {
    void parseCommands() throws ParseException;
  }

  private final String text;
  private final SubstitutionParser substitutionParser;
  private final List<Pattern> pendingHereDocuments = new ArrayList<>();

  /** The end of the previous token. */
  private int offset;

  ShellScanner(String text, SubstitutionParser substitutionParser) {
    this.text = text;
    this.substitutionParser = substitutionParser;
  }

  int getOffset() {
    return offset;
  }

  int findTokenStart() {
    Matcher blanks = createMatcher(BLANKS, offset);
    return blanks.lookingAt() ? blanks.end() : offset;
  }

  boolean isAt(Pattern token) {
    return createMatcher(token, findTokenStart()).lookingAt();
  }

  /** Consumes the next token and returns it if it matches; otherwise returns an empty string. */
  String readToken(Pattern token) {
    Matcher matcher = createMatcher(token, findTokenStart());
    if (!matcher.lookingAt()) {
      return "";
    }
    offset = matcher.end();
    return matcher.group();
  }

  boolean skipToken(Pattern token) {
    return !readToken(token).isEmpty();
  }

  void expectToken(Pattern token) throws ParseException {
    if (!skipToken(token)) {
      throw new ParseException("expected " + token, offset);
    }
  }

  void skipNewlines() {
    while (text.startsWith("\n", findTokenStart())) {
      offset = findTokenStart() + 1;
      for (Pattern delimiter : pendingHereDocuments) {
        Matcher matcher = createMatcher(delimiter, offset);
        offset = matcher.find() ? matcher.end() : text.length();
      }
      pendingHereDocuments.clear();
    }
  }

  /** Consumes the delimiter of a here-document, whose lines follow the next newline. */
  void readHereDocumentDelimiter(boolean stripsTabs) throws ParseException {
    String delimiter = Pattern.quote(ShellWords.removeQuotes(readWord()));
    pendingHereDocuments.add(
        Pattern.compile("(?md)^" + (stripsTabs ? "\t*" : "") + delimiter + "(\n|\\z)"));
  }

  /** Consumes {@code ((expression))}, but not two opening parentheses of subshells. */
  boolean skipArithmetic() throws ParseException {
    int previousOffset = offset;
    if (text.startsWith("((", findTokenStart())) {
      offset = findTokenStart() + 2;
      skipPast(')');
      if (skipText(")")) {
        return true;
      }
    }
    offset = previousOffset;
    return false;
  }

  /** Returns the next word with its quotes. */
  String readWord() throws ParseException {
    int start = findTokenStart();
    offset = start;
    while (offset < text.length()) {
      if (skipText("<(") || skipText(">(")) {
        substitutionParser.parseCommands();
      } else if (offset > start
          && "=?*+@!".indexOf(text.charAt(offset - 1)) >= 0
          && skipText("(")) {
        skipPast(')'); // An array, or an extended glob.
      } else if (METACHARACTERS.indexOf(text.charAt(offset)) >= 0) {
        break;
      } else {
        skipWordPart(false);
      }
    }
    if (offset == start) {
      throw new ParseException("expected a word", offset);
    }
    return text.substring(start, offset);
  }

  private void skipWordPart(boolean isDoubleQuoted) throws ParseException {
    if (skipPattern(ESCAPED_TEXT) || (!isDoubleQuoted && skipPattern(QUOTED_TEXT))) {
      return;
    }
    if (skipText("$((")) {
      skipPast(')');
      skipPast(')');
    } else if (skipText("$(")) {
      substitutionParser.parseCommands();
    } else if (skipText("${")) {
      skipPast('}');
    } else if (skipText("\"")) {
      skipPast('"');
    } else {
      offset++;
    }
  }

  private void skipPast(char terminator) throws ParseException {
    while (!skipText(String.valueOf(terminator))) {
      if (offset >= text.length()) {
        throw new ParseException("expected " + terminator, offset);
      } else if (terminator == ')' && skipText("(")) {
        skipPast(')');
      } else {
        skipWordPart(terminator == '"');
      }
    }
  }

  private boolean skipText(String prefix) {
    boolean isPresent = text.startsWith(prefix, offset);
    offset += isPresent ? prefix.length() : 0;
    return isPresent;
  }

  private boolean skipPattern(Pattern pattern) {
    Matcher matcher = createMatcher(pattern, offset);
    boolean isPresent = matcher.lookingAt();
    offset = isPresent ? matcher.end() : offset;
    return isPresent;
  }

  private Matcher createMatcher(Pattern pattern, int start) {
    return pattern.matcher(text).region(start, text.length());
  }
}
