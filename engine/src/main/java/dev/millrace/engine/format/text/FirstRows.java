package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.engine.program.TextLayout.Quoting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The whole lines at the start of a file, in {@code bytes[0, limit)}.
 *
 * @param isComplete whether no longer sample will be read
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
record FirstRows(byte[] bytes, int limit, boolean isComplete) {
  /** Returns the offsets of the first lines from {@code start} on that are not empty. */
  List<Integer> listLineStarts(int start, int maxCount) {
    List<Integer> starts = new ArrayList<>();
    for (; start < limit && starts.size() < maxCount; start = findNextLine(start)) {
      if (copyLine(start).length > 0) {
        starts.add(start);
      }
    }
    return starts;
  }

  int findNextLine(int start) {
    return Bytes.findByte(bytes, start, limit, (byte) '\n') + 1;
  }

  int countLines(int end) {
    return Bytes.countByte(bytes, 0, end, (byte) '\n');
  }

  byte[] copyLine(int start) {
    return copyRecord(RecordFilter.skipNonText(bytes, start), findNextLine(start) - 1);
  }

  String getLineText(int start) {
    return new String(copyLine(start), UTF_8);
  }

  /**
   * Returns the first rows from {@code start} on that are not empty lines. It omits a row that may
   * continue after the sample.
   *
   * @param width the number of fields in a row of several lines, or 0 for any
   */
  List<SampleRow> parseRows(int start, char delimiter, Quoting quoting, int width, int maxCount) {
    CsvParser parser =
        quoting == Quoting.DOUBLE || quoting == Quoting.BACKSLASH
            ? new CsvParser(delimiter, quoting == Quoting.BACKSLASH, false, width)
            : null;
    List<SampleRow> rows = new ArrayList<>();
    while (start < limit && rows.size() < maxCount) {
      start = RecordFilter.skipNonText(bytes, start);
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

  /** Returns the escapes of the rows from {@code start} on: RFC 4180, unless it fits fewer. */
  Quoting detectEscapes(int start, char delimiter, int width) {
    return Bytes.contains(bytes, start, limit, new byte[] {'\\', '"'})
            && countMalformedRows(start, delimiter, Quoting.BACKSLASH, width)
                < countMalformedRows(start, delimiter, Quoting.DOUBLE, width)
        ? Quoting.BACKSLASH
        : Quoting.DOUBLE;
  }

  /**
   * Returns the quoting of rows in a format that may have none. They are quoted if they have a
   * quoted field, and every quote is where a CSV writer puts it.
   */
  Quoting detectOptionalQuoting(int start, char delimiter, int width) {
    if (!Bytes.containsByte(bytes, start, limit, (byte) '"')) {
      return Quoting.UNKNOWN;
    }
    Quoting escapes = detectEscapes(start, delimiter, width);
    List<SampleRow> rows = parseRows(start, delimiter, escapes, width, Integer.MAX_VALUE);
    return rows.stream().anyMatch(row -> row.hasQuotedField)
            && rows.stream().noneMatch(row -> row.hasStrayQuote || row.isMalformed)
        ? escapes
        : Quoting.UNKNOWN;
  }

  /** Returns whether a row from {@code start} on rules backslash escapes out. */
  boolean provesDoubleQuoting(int start, char delimiter, int width) {
    return Bytes.containsByte(bytes, start, limit, (byte) '"')
        && parseRows(start, delimiter, Quoting.DOUBLE, width, Integer.MAX_VALUE).stream()
            .anyMatch(row -> row.provesDoubleQuoting);
  }

  private long countMalformedRows(int start, char delimiter, Quoting quoting, int width) {
    return parseRows(start, delimiter, quoting, width, Integer.MAX_VALUE).stream()
        .filter(row -> row.isMalformed)
        .count();
  }

  private byte[] copyRecord(int start, int lineFeed) {
    return Arrays.copyOfRange(
        bytes, start, RecordFilter.removeCarriageReturn(bytes, start, lineFeed));
  }
}
