package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.engine.program.TextLayout.Header;
import dev.millrace.engine.program.TextLayout.HeaderKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A row that may be a header, as one delimiter splits it.
 *
 * @param values without surrounding spaces; a row that is not well-formed has one
 * @param isPadded whether a space follows each delimiter
 * @param nextStart the index after the row's LF
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
record SampleRow(
    byte[] line,
    List<String> values,
    char delimiter,
    boolean isCsv,
    boolean isPadded,
    int nextStart) {
  /** Parses the row at {@code start} of the whole lines before {@code limit}. */
  static SampleRow parseRow(byte[] bytes, int start, int limit, char delimiter, boolean isCsv) {
    var parser = new CsvParser(delimiter, true, 0);
    int lineFeed =
        isCsv
            ? parser.findRecordEnd(bytes, start, limit, true)
            : Bytes.findByte(bytes, start, limit, (byte) '\n');
    byte[] line =
        Arrays.copyOfRange(bytes, start, RecordFilter.removeCarriageReturn(bytes, start, lineFeed));
    String text = new String(line, UTF_8);
    List<String> values =
        isCsv
            ? splitCsv(line, parser)
            : List.of(text.split(Pattern.quote(String.valueOf(delimiter)), -1));
    boolean isPadded =
        values.size() > 1 && text.split(Pattern.quote(delimiter + " "), -1).length >= values.size();
    return new SampleRow(
        line, values.stream().map(String::trim).toList(), delimiter, isCsv, isPadded, lineFeed + 1);
  }

  /** Returns the number of values that are not empty. */
  int countValues() {
    return (int) values.stream().filter(value -> !value.isEmpty()).count();
  }

  Header toHeader(HeaderKind kind, List<byte[]> preamble) {
    return new Header(line, values, nextStart, kind, preamble);
  }

  private static List<String> splitCsv(byte[] line, CsvParser parser) {
    try {
      parser.parseRecord(line, 0, line.length);
    } catch (IllegalArgumentException _) {
      return List.of(new String(line, UTF_8));
    }
    List<String> values = new ArrayList<>();
    for (int index = 0; index < parser.getFieldCount(); index++) {
      values.add(TextAccess.wrapCsvField(line, parser.getField(index), parser).toString());
    }
    return values;
  }
}
