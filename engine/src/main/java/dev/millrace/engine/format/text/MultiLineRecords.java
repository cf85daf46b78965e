package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Bytes;
import dev.millrace.engine.program.TextLayout;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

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

  /** Starts a line such as "click,5", but not "1,000 men". */
  private static final Pattern UNPADDED_DELIMITER =
      Pattern.compile("(?m)^(?!\\d+,\\d{3} )[\\w.:-]+[,;|]\\w");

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
    int[] counts = countFieldsByLine(bytes, start, end, layout.delimiter());
    int lastIndex = counts.length - 1;
    if (layout.header() != null) {
      boolean isTsv = layout.delimiter() == '\t';
      List<SampleRow> rows =
          new String(bytes, start, end - start, UTF_8)
              .lines()
              .filter(line -> !line.isEmpty())
              .map(line -> new SampleRow(line.getBytes(UTF_8), layout.delimiter(), null, 0))
              .toList();
      Predicate<List<String>> recordTest = layout.header().recordTest();
      // Values rarely hold a tab, except to indent a line, so a TSV row of any types counts.
      List<Boolean> areRecords =
          rows.stream()
              .map(
                  row ->
                      recordTest.test(row.values)
                          || (isTsv
                              && width > 1
                              && row.getWidth() == width
                              && !isIndentedText(row)))
              .toList();
      long innerRowCount =
          rows.stream()
              .limit(rows.size() - 1L)
              .skip(1)
              .filter(row -> row.getWidth() > 1 && !isIndentedText(row))
              .count();
      int quotedDelimiterCount = Arrays.stream(counts).sum() - counts.length - (width - 1);
      // A few bad records among the lines do not make the others part of a field.
      return (areRecords.getFirst() && areRecords.getLast())
          || 3 * Collections.frequency(areRecords, true) > 2 * areRecords.size()
          || (isTsv && Math.min(quotedDelimiterCount, innerRowCount) > 1);
    }
    return Math.min(counts[0], counts[lastIndex]) >= width
        || countInnerRecords(counts, width) > 1
        || layout.createCsvParser(layout.delimiter()).parseRecord(bytes, start, end).getFieldCount()
            != width;
  }

  /** Returns whether a line inside a quoted field of {@code row} has enough fields for a row. */
  static boolean hasInnerRecord(SampleRow row) {
    return countInnerRecords(countFieldsByLine(row), row.getWidth()) > 0;
  }

  /**
   * Returns whether the first or the last line of the TSV record {@code row} lacks fields. Whole
   * rows with stray quotes in one column lack none.
   */
  static boolean hasIncompleteEnd(SampleRow row) {
    int[] counts = countFieldsByLine(row);
    return Math.min(counts[0], counts[counts.length - 1]) < row.getWidth();
  }

  /**
   * Returns whether the CSV record {@code row} is rather a quotation in prose: its only value, or
   * among words with a space after every comma.
   */
  static boolean isProse(SampleRow row) {
    return row.countValues() <= 1
        || (row.paddedFieldCount > 0
            && !UNPADDED_DELIMITER.matcher(new String(row.line, ISO_8859_1)).find()
            && row.values.stream().noneMatch(ColumnTypes::isNumberOrTime));
  }

  private static boolean isIndentedText(SampleRow row) {
    return row.getWidth() > 1 && row.countValues() == 1 && !row.values.getLast().isEmpty();
  }

  private static long countInnerRecords(int[] fieldCounts, int width) {
    return IntStream.range(1, fieldCounts.length - 1)
        .filter(index -> fieldCounts[index] >= width)
        .count();
  }

  private static int[] countFieldsByLine(SampleRow row) {
    return countFieldsByLine(row.line, 0, row.line.length, row.delimiter);
  }

  /** Takes quotes for data, and omits empty lines. */
  private static int[] countFieldsByLine(byte[] bytes, int start, int end, char delimiter) {
    IntStream.Builder counts = IntStream.builder();
    while (start < end) {
      int lineEnd = Bytes.findByte(bytes, start, end, (byte) '\n');
      if (RecordFilter.removeCarriageReturn(bytes, start, lineEnd) > start) {
        counts.add(1 + Bytes.countByte(bytes, start, lineEnd, (byte) delimiter));
      }
      start = lineEnd + 1;
    }
    return counts.build().toArray();
  }
}
