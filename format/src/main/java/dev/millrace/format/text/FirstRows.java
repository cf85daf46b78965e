package dev.millrace.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.TextLayout.Quoting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The whole lines at the start of a file, in {@code bytes[0, limit)}.
 *
 * @param isComplete whether no longer sample will be read
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
record FirstRows(byte[] bytes, int limit, boolean isComplete) {
  private static final long BYTE_ORDER_MARK = 0xbfbbef;

  /** Returns the offsets of the first lines from {@code start} on that are not empty. */
  List<Integer> listLineStarts(int start, int maxCount) {
    return streamLineStarts(start)
        .filter(offset -> copyLine(offset).length > 0)
        .limit(maxCount)
        .toList();
  }

  Stream<Integer> streamLineStarts(int start) {
    return Stream.iterate(start, offset -> offset < limit, this::findNextLine);
  }

  int findNextLine(int start) {
    return Bytes.findByte(bytes, start, limit, (byte) '\n') + 1;
  }

  byte[] copyLine(int start) {
    return copyRecord(InputChunk.skipNonText(bytes, start), findNextLine(start) - 1);
  }

  String getLineText(int start) {
    return new String(copyLine(start), UTF_8);
  }

  boolean isDirective(int start) {
    return start < limit && getLineText(start).startsWith(RecordFilter.FIELDS_DIRECTIVE);
  }

  /**
   * Returns the first rows from {@code start} on that are not empty lines. It omits a row that may
   * continue after the sample.
   *
   * @param width the number of fields in a row of several lines, or 0 for any
   */
  List<SampleRow> parseRows(int start, char delimiter, Quoting quoting, int width, int maxCount) {
    CsvParser parser =
        quoting.opensField() ? new CsvParser(delimiter, quoting == Quoting.BACKSLASH, width) : null;
    List<SampleRow> rows = new ArrayList<>();
    while (start < limit && rows.size() < maxCount) {
      start = InputChunk.skipNonText(bytes, start);
      int lineFeed =
          parser == null
              ? findNextLine(start) - 1
              : parser.findRecordEnd(bytes, start, limit, isComplete);
      if (lineFeed == CsvParser.NEEDS_MORE_BYTES) {
        break;
      }
      byte[] line = copyRecord(start, lineFeed);
      start = lineFeed + 1;
      if (line.length > 0) {
        rows.add(new SampleRow(line, delimiter, parser, start));
      }
    }
    return rows;
  }

  /**
   * Returns the quoting of the rows from {@code start} on: RFC 4180, unless it fits fewer.
   *
   * @param isImplied if false, the rows need a quoted field, and every quote where CSV has it
   */
  Quoting detectQuoting(int start, char delimiter, int width, boolean isImplied) {
    int maxCount = Bytes.containsByte(bytes, start, limit, (byte) '"') ? Integer.MAX_VALUE : 0;
    List<SampleRow> rows = parseRows(start, delimiter, Quoting.DOUBLE, width, maxCount);
    boolean excludesSpark =
        (Bytes.readPaddedWord(bytes, 0) & 0xffffff) == BYTE_ORDER_MARK
            || rows.stream().anyMatch(row -> row.provesDoubleQuoting);
    Quoting quoting = excludesSpark ? Quoting.DOUBLE : Quoting.DOUBLE_OR_BACKSLASH;
    if (Bytes.contains(bytes, start, limit, new byte[] {'\\', '"'})) {
      List<SampleRow> escapedRows = parseRows(start, delimiter, Quoting.BACKSLASH, width, maxCount);
      // In RFC 4180, "27\"" stays open. Without a later quote, the sample omits that row.
      boolean closesField =
          !excludesSpark
              && escapedRows.size() > rows.size() + 1
              && escapedRows.stream()
                  .skip(rows.size())
                  .allMatch(row -> row.getWidth() >= Math.max(2, width));
      if (closesField || countMalformedRows(escapedRows) < countMalformedRows(rows)) {
        rows = escapedRows;
        quoting = Quoting.BACKSLASH;
      }
    }
    boolean isEvident =
        rows.stream().anyMatch(row -> row.hasQuotedField)
            && rows.stream().noneMatch(row -> row.hasStrayQuote || row.isMalformed);
    return isImplied || isEvident ? quoting : Quoting.UNKNOWN;
  }

  private static long countMalformedRows(List<SampleRow> rows) {
    return rows.stream().filter(row -> row.isMalformed).count();
  }

  private byte[] copyRecord(int start, int lineFeed) {
    return Arrays.copyOfRange(
        bytes, start, RecordFilter.removeCarriageReturn(bytes, start, lineFeed));
  }
}
