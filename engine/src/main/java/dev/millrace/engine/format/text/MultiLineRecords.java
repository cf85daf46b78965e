package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Bytes;
import dev.millrace.engine.program.TextLayout;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares the two readings of the lines between an opening and a closing quote, in a file whose
 * quoting is not declared: as one record, or as one record each.
 */
final class MultiLineRecords {
  static final String FORMAT_ADVICE =
      "Pass --input-format csv, or --input-format text to read each line as a record";
  static final String QUOTING_ADVICE =
      "Pass --quoting double or backslash to join such lines, or --quoting none to read each as a"
          + " record";

  private static final Pattern LINE_TERMINATOR = Pattern.compile("\r?\n");

  private MultiLineRecords() {}

  /**
   * Returns whether the lines of {@code bytes[start, end)}, a record in the guessed quoting of
   * {@code layout}, may instead be records with stray quotes.
   */
  static boolean mayBeSeparateRecords(TextLayout layout, byte[] bytes, int start, int end) {
    int width = layout.guessedFieldCount();
    if (width == 0 || !Bytes.containsByte(bytes, start, end, (byte) '\n')) {
      return false;
    }
    if (layout.isQuotingProven()) {
      return areWholeRows(layout, splitLines(bytes, start, end, layout.delimiter()));
    }
    int quotedDelimiterCount =
        Bytes.countByte(bytes, start, end, (byte) layout.delimiter()) - (width - 1);
    if (layout.header() != null) {
      List<SampleRow> rows = splitLines(bytes, start, end, layout.delimiter());
      boolean isTsv = layout.delimiter() == '\t';
      Predicate<List<String>> recordTest = layout.header().recordTest();
      // Values rarely hold a tab, except to indent a line, so a TSV row of any types counts.
      List<Boolean> areRecords =
          rows.stream()
              .map(
                  row ->
                      !isIndentedText(row)
                          && !continuesText(row, rows.getFirst())
                          && (recordTest.test(row.values)
                              || (isTsv && width > 1 && row.getWidth() == width)))
              .toList();
      // A few bad records among the lines do not make the others part of a field.
      return (areRecords.getFirst() && areRecords.getLast())
          || 3 * Collections.frequency(areRecords, true) > 2 * areRecords.size()
          || (isTsv && Math.min(quotedDelimiterCount, countInnerRecords(rows, 2)) > 1);
    }
    int firstIndex = bytes[start] == '"' ? start + 1 : start;
    if ((layout.hasNumericFirstColumn()
            && bytes[firstIndex] != layout.delimiter()
            && "+-.0123456789".indexOf(bytes[firstIndex]) < 0)
        || layout.createCsvParser(layout.delimiter()).parseRecord(bytes, start, end).getFieldCount()
            != width) {
      return true;
    }
    if (quotedDelimiterCount == 0) {
      return false;
    }
    List<SampleRow> rows = splitLines(bytes, start, end, layout.delimiter());
    Predicate<SampleRow> isRecord =
        row -> row.getWidth() >= width && !continuesText(row, rows.getFirst());
    return (isRecord.test(rows.getFirst()) && isRecord.test(rows.getLast()))
        || streamInnerLines(rows).filter(isRecord).count() > 1;
  }

  /**
   * Returns whether each of {@code lines} is a record without the padding of a text, with numbers
   * in the same columns as the others. Without a number they may be SQL or a list.
   */
  private static boolean areWholeRows(TextLayout layout, List<SampleRow> lines) {
    int width = layout.guessedFieldCount();
    TextLayout.Header header = layout.header();
    return width > 1
        && lines.stream()
            .allMatch(
                line ->
                    line.getWidth() == width
                        && !hasPaddedSecondField(line)
                        && !isIndentedText(line)
                        && (header == null || header.recordTest().test(line.values)))
        && lines.stream().map(MultiLineRecords::markNumbers).distinct().count() == 1
        && haveNumbersInOneColumn(lines, width);
  }

  private static List<Boolean> markNumbers(SampleRow line) {
    return line.values.stream().map(ColumnTypes::isNumber).toList();
  }

  /**
   * Returns whether {@code line} differs from the row that {@code firstLine} starts as "Paris, FR"
   * does from "51,": by a text in place of a number, and by a space after the first delimiter.
   */
  private static boolean continuesText(SampleRow line, SampleRow firstLine) {
    return line.delimiter != '\t'
        && hasNumber(firstLine, 0)
        && !hasNumber(line, 0)
        && !hasPaddedSecondField(firstLine)
        && hasPaddedSecondField(line);
  }

  private static boolean hasPaddedSecondField(SampleRow row) {
    int index = Bytes.findByte(row.line, 0, row.line.length, (byte) row.delimiter) + 1;
    return index < row.line.length && row.line[index] == ' ';
  }

  /** Returns whether a line inside a quoted field of {@code row} has enough fields for a row. */
  static boolean hasInnerRecord(SampleRow row) {
    return countInnerRecords(splitLines(row), row.getWidth()) > 0;
  }

  /**
   * Returns whether the first or the last line of the TSV record {@code row} lacks fields. Whole
   * rows with stray quotes in one column lack none.
   */
  static boolean hasIncompleteEnd(SampleRow row) {
    List<SampleRow> lines = splitLines(row);
    return Math.min(lines.getFirst().getWidth(), lines.getLast().getWidth()) < row.getWidth();
  }

  /**
   * Returns whether the lines of {@code row}, whose first and last are whole, continue its table: a
   * whole row lies between those two, or they have a number in the same column.
   */
  static boolean hasTableRows(SampleRow row) {
    return hasInnerRecord(row) || haveNumbersInOneColumn(splitLines(row), row.getWidth());
  }

  /** Compares the first and the last of {@code lines}, which have at least {@code width} fields. */
  private static boolean haveNumbersInOneColumn(List<SampleRow> lines, int width) {
    return IntStream.range(0, width)
        .anyMatch(index -> hasNumber(lines.getFirst(), index) && hasNumber(lines.getLast(), index));
  }

  private static boolean hasNumber(SampleRow line, int columnIndex) {
    return ColumnTypes.isNumberOrTime(line.values.get(columnIndex));
  }

  private static boolean isIndentedText(SampleRow row) {
    return row.delimiter == '\t'
        && row.getWidth() > 1
        && row.countValues() == 1
        && !row.values.getLast().isEmpty();
  }

  /** Omits a line with a quote, whose delimiters may lie between two quoted fields. */
  private static long countInnerRecords(List<SampleRow> lines, int width) {
    return streamInnerLines(lines)
        .filter(line -> line.getWidth() >= width && !isIndentedText(line))
        .filter(line -> !Bytes.containsByte(line.line, 0, line.line.length, (byte) '"'))
        .count();
  }

  private static Stream<SampleRow> streamInnerLines(List<SampleRow> lines) {
    return lines.stream().limit(lines.size() - 1L).skip(1);
  }

  private static List<SampleRow> splitLines(SampleRow row) {
    return splitLines(row.line, 0, row.line.length, row.delimiter);
  }

  /** Takes quotes for data, and omits empty lines. */
  private static List<SampleRow> splitLines(byte[] bytes, int start, int end, char delimiter) {
    return LINE_TERMINATOR
        .splitAsStream(new String(bytes, start, end - start, UTF_8))
        .filter(line -> !line.isEmpty())
        .map(line -> new SampleRow(line.getBytes(UTF_8), delimiter, null, 0))
        .toList();
  }
}
