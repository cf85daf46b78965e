package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Bytes;
import dev.millrace.engine.program.Syntax;
import dev.millrace.engine.program.TextLayout;
import dev.millrace.engine.program.TextLayout.Header;
import dev.millrace.engine.program.TextLayout.HeaderKind;
import dev.millrace.engine.table.ColumnNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a file's header, delimiter and quoting in its first lines. */
public final class LayoutDetector {
  /** A header may follow this many lines that are not empty. */
  private static final int MAX_PREAMBLE_LINE_COUNT = 30;

  /** The search for a header ends at a row with more values than this. */
  private static final int MAX_TITLE_WIDTH = 2;

  private static final Pattern SEPARATOR_HINT =
      Pattern.compile("(?i)\"?sep=([\\x00-\\x7f&&[^\"\\r]])\"?[,;]*");
  private static final Pattern COLUMN_NAME = Pattern.compile("(?s)|[^-+.\\d].*");

  private final byte[] bytes;
  private final int limit;
  private final TextOptions options;
  private final Set<String> requestedNames;
  private final List<Integer> lineStarts = new ArrayList<>();
  private @Nullable Syntax syntax;
  private String delimiters;

  private LayoutDetector(byte[] bytes, int limit, TextOptions options) {
    this.bytes = bytes;
    this.limit = limit;
    this.options = options;
    syntax = options.syntax();
    delimiters = syntax == Syntax.CSV ? ",;\t|" : "\t,;|";
    requestedNames =
        options.columnNames().stream().map(ColumnNames::normalizeName).collect(Collectors.toSet());
    for (int start = 0; start < limit && lineStarts.size() <= MAX_PREAMBLE_LINE_COUNT; ) {
      start = RecordFilter.skipNonText(bytes, start);
      if (findLineEnd(start) > start) {
        lineStarts.add(start);
      }
      start = findLineFeed(start) + 1;
    }
  }

  /**
   * Returns the layout of the file that starts with the whole lines in {@code bytes[0, limit)}, or
   * null if they hold neither a header nor a record.
   */
  public static @Nullable TextLayout detectLayout(byte[] bytes, int limit, TextOptions options) {
    return new LayoutDetector(bytes, limit, options).detect();
  }

  private @Nullable TextLayout detect() {
    if (lineStarts.isEmpty()) {
      return null;
    }
    boolean isTyped = !requestedNames.isEmpty();
    if (isTyped && (syntax == Syntax.JSON || (syntax == null && startsWithJson()))) {
      return new TextLayout(Syntax.JSON, '\t', false, null);
    }
    if (!options.hasHeader()) {
      SampleRow row = parseRow(0);
      return syntax == Syntax.CSV || startsCsvTable(row)
          ? new TextLayout(Syntax.CSV, row.delimiter(), false, null)
          : TextLayout.LINES;
    }
    if (syntax == Syntax.LINES || syntax == Syntax.JSON) {
      SampleRow row = parseRow(0);
      return new TextLayout(
          Syntax.LINES, row.delimiter(), false, row.toHeader(HeaderKind.CERTAIN, List.of()));
    }
    Matcher hint = SEPARATOR_HINT.matcher(getLineText(0));
    if (hint.matches()) {
      syntax = Syntax.CSV;
      delimiters = hint.group(1);
      lineStarts.removeFirst();
    }
    for (int index = 0; index < lineStarts.size() && isComment(index); index++) {
      if (RecordFilter.isFieldsDirective(bytes, lineStarts.get(index), limit)) {
        return detectDirectiveLayout(index);
      }
    }
    return lineStarts.isEmpty() ? null : detectTableLayout();
  }

  private boolean startsWithJson() {
    String line = getLineText(0).strip();
    return line.startsWith("{") || line.equals("[") || line.matches("\\[\\s*\\{.*");
  }

  /** Returns whether {@code first} and the next rows are well-formed CSV of one width. */
  private boolean startsCsvTable(SampleRow first) {
    int rowCount = 1;
    SampleRow row = first;
    while (row.isCsv() && first.values().size() > 1 && row.nextStart() <= lineStarts.getLast()) {
      row = splitRow(row.nextStart(), first.delimiter());
      if (row.line().length > 0 && row.values().size() != first.values().size()) {
        return false;
      }
      rowCount++;
    }
    return rowCount > 1;
  }

  private TextLayout detectTableLayout() {
    SampleRow first = parseRow(0);
    SampleRow header = first;
    int maxPreambleWidth = 0;
    for (int index = 0; index < lineStarts.size(); index++) {
      SampleRow row = index == 0 ? first : parseRow(index);
      if (countRequestedNames(row) > countRequestedNames(header)
          && row.countValues() > maxPreambleWidth) {
        header = row;
      } else if (requestedNames.isEmpty()
          && index > 0
          && isHeader(row, first, maxPreambleWidth)
          && isWidthOfMostLaterRows(row)) {
        return createLayout(row, HeaderKind.AFTER_TITLE);
      }
      if (!isComment(index) || isWidthOfNextRow(index, row)) {
        maxPreambleWidth = Math.max(maxPreambleWidth, row.countValues());
      }
      if (maxPreambleWidth > MAX_TITLE_WIDTH
          && (requestedNames.isEmpty() || countRequestedNames(header) > 0)) {
        break;
      }
    }
    return createLayout(header, HeaderKind.CERTAIN);
  }

  /** A title has at most half as many values as the header. A pandas index has no name. */
  private static boolean isHeader(SampleRow row, SampleRow first, int maxPreambleWidth) {
    boolean isIndexHeader = first.countValues() > 0 && first.values().getFirst().isEmpty();
    return !isIndexHeader
        && row.countValues() >= 2 * Math.max(1, maxPreambleWidth)
        && !row.values().getFirst().startsWith("# ")
        && row.values().stream().allMatch(value -> COLUMN_NAME.matcher(value).matches());
  }

  /** Logs in the W3C format separate their names by spaces, and their values by spaces or tabs. */
  private TextLayout detectDirectiveLayout(int lineIndex) {
    String names = RecordFilter.getDirectiveNames(getLineText(lineIndex));
    char delimiter = names.contains("\t") ? '\t' : names.contains(",") ? ',' : ' ';
    for (int index = lineIndex + 1; index < lineStarts.size() && delimiter == ' '; index++) {
      if (!isComment(index)) {
        delimiter = getLineText(index).contains("\t") ? '\t' : ' ';
        break;
      }
    }
    List<String> nameList = RecordFilter.splitDirectiveNames(names);
    var header =
        new Header(
            String.join(String.valueOf(delimiter), nameList).getBytes(ISO_8859_1),
            nameList.stream().map(name -> new String(name.getBytes(ISO_8859_1), UTF_8)).toList(),
            findLineFeed(lineStarts.get(lineIndex)) + 1,
            HeaderKind.DIRECTIVE,
            List.of());
    return new TextLayout(
        delimiter == ',' ? Syntax.CSV : Syntax.DELIMITED, delimiter, false, header);
  }

  private TextLayout createLayout(SampleRow header, HeaderKind kind) {
    List<byte[]> preamble = new ArrayList<>();
    if (header.values().size() > 1) {
      preamble.add(("sep=" + header.delimiter()).getBytes(ISO_8859_1));
    }
    for (int start : lineStarts) {
      if (findLineFeed(start) + header.line().length + 1 < header.nextStart()) {
        preamble.add(Arrays.copyOfRange(bytes, start, findLineEnd(start)));
      }
    }
    return new TextLayout(
        header.isCsv() ? Syntax.CSV : Syntax.DELIMITED,
        header.delimiter(),
        header.isCsv() && header.isPadded(),
        header.toHeader(kind, preamble));
  }

  /** Prefers a delimiter that yields requested names, then one that the next row agrees with. */
  private SampleRow parseRow(int lineIndex) {
    Comparator<SampleRow> preference =
        Comparator.comparingInt(this::countRequestedNames)
            .thenComparing(row -> isWidthOfNextRow(lineIndex, row))
            .thenComparing(row -> row.values().size() > 1);
    SampleRow best = splitRow(lineStarts.get(lineIndex), delimiters.charAt(0));
    for (char delimiter : delimiters.substring(1).toCharArray()) {
      SampleRow row = splitRow(lineStarts.get(lineIndex), delimiter);
      best = preference.compare(row, best) > 0 ? row : best;
    }
    return best;
  }

  private boolean isWidthOfNextRow(int lineIndex, SampleRow row) {
    return row.values().size() > 1
        && lineIndex + 1 < lineStarts.size()
        && splitRow(lineStarts.get(lineIndex + 1), row.delimiter()).values().size()
            == row.values().size();
  }

  private boolean isWidthOfMostLaterRows(SampleRow row) {
    int rowCount = 0;
    int matchCount = 0;
    for (SampleRow later = row; later.nextStart() <= lineStarts.getLast(); ) {
      later = splitRow(later.nextStart(), row.delimiter());
      rowCount += later.line().length > 0 ? 1 : 0;
      matchCount += later.values().size() == row.values().size() ? 1 : 0;
    }
    return 2 * matchCount > rowCount;
  }

  /** Without a declared syntax, tabs and bars imply quoting only if the row starts with a quote. */
  private SampleRow splitRow(int start, char delimiter) {
    boolean isCsv =
        syntax == Syntax.CSV || delimiter == ',' || delimiter == ';' || bytes[start] == '"';
    return SampleRow.parseRow(bytes, start, limit, delimiter, isCsv);
  }

  private int countRequestedNames(SampleRow row) {
    return (int)
        row.values().stream()
            .map(ColumnNames::normalizeName)
            .filter(requestedNames::contains)
            .distinct()
            .count();
  }

  private boolean isComment(int lineIndex) {
    return bytes[lineStarts.get(lineIndex)] == '#';
  }

  private String getLineText(int lineIndex) {
    int start = lineStarts.get(lineIndex);
    return new String(bytes, start, findLineEnd(start) - start, ISO_8859_1);
  }

  private int findLineEnd(int start) {
    return RecordFilter.removeCarriageReturn(bytes, start, findLineFeed(start));
  }

  private int findLineFeed(int start) {
    return Bytes.findByte(bytes, start, limit, (byte) '\n');
  }
}
