package dev.millrace.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.format.vector.ColumnNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A row that may be a header or a title, as one delimiter and one kind of quoting split it. */
final class SampleRow {
  static final Pattern SEPARATOR_HINT =
      Pattern.compile("(?i)\"?sep=([\\x00-\\x7f&&[^\"\\r]])\"?[,;]*");

  final byte[] line;
  final char delimiter;

  /** The offset after the row's LF. */
  final int nextStart;

  /** Without surrounding spaces. A malformed row has one. */
  final List<String> values = new ArrayList<>();

  boolean isMalformed;
  boolean hasQuotedField;
  boolean hasStrayQuote;
  boolean provesDoubleQuoting;

  /** The number of delimiters that a space follows. */
  int paddedFieldCount;

  /**
   * @param parser null if quotes are data
   */
  SampleRow(byte[] line, char delimiter, @Nullable CsvParser parser, int nextStart) {
    this.line = line;
    this.delimiter = delimiter;
    this.nextStart = nextStart;
    if (parser == null) {
      TextAccess.wrapBytes(line, 0, line.length)
          .split(delimiter)
          .forEach(value -> values.add(value.toString().trim()));
      return;
    }
    if (parser.tryParseRecord(line, 0, line.length)) {
      addFields(parser);
    } else {
      isMalformed = true;
      values.add(new String(line, UTF_8));
    }
  }

  static SampleRow parseRow(byte[] bytes, int start, int end, CsvParser parser) {
    return new SampleRow(Arrays.copyOfRange(bytes, start, end), parser.getDelimiter(), parser, 0);
  }

  static List<String> normalizeNames(List<String> names) {
    return names.stream().map(name -> ColumnNames.normalizeName(name.replace("\"", ""))).toList();
  }

  /** Returns the values in the form in which names are compared. */
  List<String> listNames() {
    return normalizeNames(values);
  }

  /** Returns whether at least half of the values, or of {@code normalizedNames}, are in both. */
  boolean isOtherHeader(List<String> normalizedNames) {
    long nameCount =
        listNames().stream()
            .distinct()
            .filter(value -> !value.isEmpty() && normalizedNames.contains(value))
            .count();
    return (nameCount > 1 || (getWidth() > 1 && getWidth() != normalizedNames.size()))
        && 2 * nameCount >= Math.min(getWidth(), normalizedNames.size());
  }

  int getWidth() {
    return values.size();
  }

  /** Returns the number of values that are not empty. */
  int countValues() {
    return (int) values.stream().filter(value -> !value.isEmpty()).count();
  }

  boolean isSeparatorHint() {
    return SEPARATOR_HINT.matcher(new String(line, UTF_8)).matches();
  }

  /** Returns whether skipping this row, above the header, drops any text of the file. */
  boolean isTitle() {
    return countValues() > 0 && !isSeparatorHint();
  }

  /** Returns whether the first value is a number or a time. */
  boolean isNumeric() {
    return ColumnTypes.isNumberOrTime(values.getFirst()) || ColumnTypes.isNumber(values.getFirst());
  }

  boolean isComment() {
    return line.length > 0 && line[0] == '#';
  }

  private void addFields(CsvParser parser) {
    hasStrayQuote = parser.hasStrayQuote();
    for (int index = 0; index < parser.getFieldCount(); index++) {
      long range = parser.getField(index);
      int start = ByteRange.getStart(range);
      boolean isQuoted = start > 0 && line[start - 1] == '"';
      int paddingIndex = isQuoted ? start - 2 : start;
      hasQuotedField |= isQuoted;
      if (index > 0 && paddingIndex < line.length && line[paddingIndex] == ' ') {
        paddedFieldCount++;
      }
      values.add(TextAccess.wrapCsvField(line, range, parser).toString().trim());
      provesDoubleQuoting |= isQuoted && QuotedFields.provesDoubleQuoting(values.getLast());
    }
  }
}
