package dev.millrace.format.text;

import dev.millrace.format.record.InputOption;
import dev.millrace.format.record.Syntax;
import dev.millrace.format.record.TextLayout.Quoting;
import dev.millrace.format.vector.ColumnNames;
import dev.millrace.format.vector.Field;
import dev.millrace.format.vector.SchemaException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Splits a file's first rows at the delimiter, and with the quoting, that fit them. */
final class RowSplitter {
  /** This many lines are searched for the header, and this many rows show the columns' types. */
  static final int SAMPLE_ROW_COUNT = 31;

  private static final Pattern DELIMITING_COMMA = Pattern.compile("(?<!\\d),(?! )|,(?![\\d ])");

  private static final Pattern USUAL_DELIMITER = Pattern.compile("[,;|\\p{Cntrl}]");

  /** Includes the thorn, which separates the columns of DoubleClick's logs. */
  private static final Pattern ANY_DELIMITER = Pattern.compile("\u00fe|[^-_.'\"()\\p{L}\\p{N}]");

  /** The normalized names of the columns that a typed job reads. */
  final Set<String> requestedNames;

  private final String path;
  private final FirstRows sample;
  private final TextOptions options;
  private final boolean isCsv;
  private final String delimiters;

  /**
   * @param hintedDelimiter that of a first line such as {@code sep=;}, which also declares CSV
   */
  RowSplitter(
      String path, FirstRows sample, TextOptions options, Optional<String> hintedDelimiter) {
    this.path = path;
    this.sample = sample;
    this.options = options;
    isCsv = options.declaresCsv() || hintedDelimiter.isPresent();
    delimiters =
        options
            .findValue(InputOption.DELIMITER)
            .or(() -> hintedDelimiter)
            .orElse(options.syntax() == Syntax.CSV ? ",;\t|" : "\t,;|");
    requestedNames =
        options.fields().stream()
            .flatMap(Field::streamNames)
            .map(ColumnNames::normalizeName)
            .collect(Collectors.toSet());
  }

  /** Returns the first rows, split at the first of the delimiters that split the most of them. */
  List<SampleRow> parseHeaderlessRows() {
    List<SampleRow> rows = List.of();
    for (int index = 0; index < delimiters.length(); index++) {
      char delimiter = delimiters.charAt(index);
      List<SampleRow> candidate =
          sample.parseRows(0, delimiter, detectQuoting(0, delimiter, 0), 0, SAMPLE_ROW_COUNT);
      if (candidate.isEmpty()) {
        return candidate;
      }
      if (rows.isEmpty()
          || countSplitRows(candidate) * rows.size() > countSplitRows(rows) * candidate.size()
          || (isCsv && explainsStrayQuotes(candidate, rows))
          || (rows.getFirst().delimiter == ','
              && (delimiter == ';'
                  ? hasCommasOnlyInValues(candidate)
                  : enclosesCommas(candidate, rows)))) {
        rows = candidate;
      }
    }
    return rows;
  }

  /** Returns whether the quotes that are stray in {@code otherRows} enclose fields of a table. */
  private static boolean explainsStrayQuotes(List<SampleRow> rows, List<SampleRow> otherRows) {
    return hasStrayQuote(otherRows)
        && !hasStrayQuote(rows)
        && rows.getFirst().getWidth() > 1
        && hasEqualWidths(rows);
  }

  private static boolean hasStrayQuote(List<SampleRow> rows) {
    return rows.stream().anyMatch(row -> row.hasStrayQuote || row.isMalformed);
  }

  private static long countSplitRows(List<SampleRow> rows) {
    return rows.stream().filter(row -> row.getWidth() > 1).count();
  }

  /**
   * Returns whether {@code rows}, split at bars or tabs, may be a table whose values hold the
   * commas. Even commas in the first or last value instead precede a list or follow a composite
   * key.
   */
  private static boolean enclosesCommas(List<SampleRow> rows, List<SampleRow> commaRows) {
    int width = rows.getFirst().getWidth();
    return width > 1
        && hasEqualWidths(rows)
        && commaRows.stream().noneMatch(row -> row.hasQuotedField)
        && commaRows.stream().anyMatch(row -> row.getWidth() <= width)
        && (!hasEqualWidths(commaRows)
            || hasCommasOnlyInValues(rows)
            || rows.stream()
                .noneMatch(row -> (row.values.getFirst() + row.values.getLast()).contains(",")));
  }

  private static boolean hasEqualWidths(List<SampleRow> rows) {
    return rows.stream().mapToInt(SampleRow::getWidth).distinct().count() == 1;
  }

  private static boolean hasCommasOnlyInValues(List<SampleRow> rows) {
    return countSplitRows(rows) == rows.size()
        && rows.stream()
            .filter(row -> !row.hasQuotedField)
            .flatMap(row -> row.values.stream())
            .noneMatch(DELIMITING_COMMA.asPredicate());
  }

  /**
   * Prose, logs and code have commas too, but in rows of unequal widths, before a space or an LF.
   */
  static boolean isCsvTable(List<SampleRow> rows) {
    if (rows.size() > 1 && hasEqualWidths(rows)) {
      return rows.getFirst().getWidth() > 1;
    }
    return 2 * countSplitRows(rows) > rows.size()
        && rows.stream().noneMatch(row -> row.paddedFieldCount > 0 || row.hasStrayQuote)
        && (rows.size() == 1 || rows.stream().anyMatch(row -> row.countValues() > 1));
  }

  /**
   * Fails if a line has one of the job's names between other delimiters, which the next line has as
   * often. The job would otherwise read its optional columns as nulls.
   */
  void checkOtherDelimiters(List<Integer> lineStarts) throws SchemaException {
    boolean isDeclared = options.findValue(InputOption.DELIMITER).isPresent();
    List<String> lines = lineStarts.stream().map(sample::getLineText).toList();
    for (int index = 0; index < Math.max(1, lines.size() - 1); index++) {
      String line = lines.get(index);
      String nextLine = lines.get(Math.min(index + 1, lines.size() - 1));
      Pattern candidates = isDeclared ? USUAL_DELIMITER : ANY_DELIMITER;
      for (String delimiter :
          candidates.matcher(line).results().map(MatchResult::group).distinct().toList()) {
        String[] names = line.split(Pattern.quote(delimiter), -1);
        if (SampleRow.normalizeNames(List.of(names)).stream().anyMatch(requestedNames::contains)
            && names.length == nextLine.split(Pattern.quote(delimiter), -1).length
            && !line.matches("\"[^\"]*\"")) {
          throw new SchemaException(
              path, describeOtherDelimiter(delimiter.codePointAt(0), isDeclared));
        }
      }
    }
  }

  private static String describeOtherDelimiter(int delimiter, boolean isDeclared) {
    String literal =
        (Character.isISOControl(delimiter) ? "$'\\x%02x'" : "'%c'").formatted(delimiter);
    return "its header has the job's columns only if it is split at %s. %s%s"
        .formatted(
            literal,
            delimiter < 0x80
                ? "Pass --delimiter " + literal
                : "Replace that character by a tab, because --delimiter must be ASCII",
            isDeclared ? "" : "; if it is part of a name, pass --delimiter with the real one");
  }

  /**
   * Names and values have commas too, as in "Campaign;Cost, EUR" above "c1;1,50". Another delimiter
   * that fits the first rows as well wins if they have no other commas; otherwise the job fails.
   */
  @Nullable SampleRow parseHeader(int start) throws InvalidInputException {
    SampleRow header = parseRow(start);
    if (header == null || header.delimiter != ',' || options.isVerbatim()) {
      return header;
    }
    for (int index = 0; index < delimiters.length(); index++) {
      for (SampleRow other : parseRows(start, delimiters.charAt(index), 1)) {
        if (other.delimiter == ','
            || other.getWidth() == 1
            || other.hasStrayQuote
            || countRequestedNames(other) < countRequestedNames(header)) {
          continue;
        }
        List<SampleRow> rows = listRowsOfEqualWidth(other);
        int advantage = rows.size() - listRowsOfEqualWidth(header).size();
        if (rows.isEmpty() || advantage < 0) {
          continue;
        }
        if (advantage > 0
            || (hasCommasOnlyInValues(List.of(other)) && hasCommasOnlyInValues(rows))) {
          return other;
        }
        throw new InvalidInputException(
            path,
            "both ',' and '%c' divide its header and first rows evenly; pass --delimiter"
                .formatted(other.delimiter));
      }
    }
    return header;
  }

  List<SampleRow> listRowsOfEqualWidth(SampleRow header) {
    return parseRows(header.nextStart, header.delimiter, SAMPLE_ROW_COUNT).stream()
        .filter(row -> row.getWidth() == header.getWidth())
        .toList();
  }

  /** Prefers a delimiter that yields requested names, then one that the next row agrees with. */
  @Nullable SampleRow parseRow(int start) {
    return delimiters
        .chars()
        .mapToObj(delimiter -> parseRows(start, (char) delimiter, 1))
        .flatMap(List::stream)
        .max(
            Comparator.comparingInt(this::countRequestedNames)
                .thenComparing(row -> hasWidthOfNextRows(row, 1))
                .thenComparing(row -> row.getWidth() > 1))
        .orElse(null);
  }

  int countRequestedNames(SampleRow row) {
    return (int)
        row.values.stream()
            .map(ColumnNames::normalizeName)
            .filter(requestedNames::contains)
            .distinct()
            .count();
  }

  /** Returns whether most of the {@code maxCount} rows below {@code row} have its width. */
  boolean hasWidthOfNextRows(SampleRow row, int maxCount) {
    List<SampleRow> rows =
        row.getWidth() > 1 ? parseRows(row.nextStart, row.delimiter, maxCount) : List.of();
    return 2 * rows.stream().filter(next -> next.getWidth() == row.getWidth()).count()
        > rows.size();
  }

  /** Parses rows before the quoting is known: with quotes, unless the first is then malformed. */
  private List<SampleRow> parseRows(int start, char delimiter, int maxCount) {
    Quoting quoting = options.findQuoting().orElse(Quoting.DOUBLE);
    List<SampleRow> rows = sample.parseRows(start, delimiter, quoting, 0, maxCount);
    return !rows.isEmpty() && rows.getFirst().isMalformed
        ? sample.parseRows(start, delimiter, detectQuoting(start, delimiter, 0), 0, maxCount)
        : rows;
  }

  /**
   * Unless CSV is declared, tabs and bars imply quoting only if the row starts with a quote.
   *
   * @param width the header's, or 0 if none is known
   */
  Quoting detectQuoting(int start, char delimiter, int width) {
    if (options.findQuoting().isPresent()) {
      return options.findQuoting().get();
    }
    boolean isImplied =
        isCsv || delimiter == ',' || delimiter == ';' || sample.getLineText(start).startsWith("\"");
    return isImplied || width > 0
        ? sample.detectQuoting(start, delimiter, width, isImplied)
        : Quoting.NONE;
  }
}
