package dev.millrace.engine.format.text;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.engine.program.InputChunk;
import java.util.regex.Pattern;

/**
 * Refuses two backslashes in a quoted field of Spark's CSV, in a record that is also valid RFC
 * 4180. They are one backslash with Spark's default escape character, and two if that was a quote.
 */
final class SparkEscapeCheck {
  private static final Pattern FILE_NAME =
      Pattern.compile("part-\\d+-.*\\p{XDigit}{12}.*[-.]c\\d{3}\\.csv(\\.\\w+)?");
  private static final byte[] BACKSLASHES = {'\\', '\\'};

  private SparkEscapeCheck() {}

  static boolean isSparkFileName(String fileName) {
    return FILE_NAME.matcher(fileName).matches();
  }

  static void checkChunk(InputChunk chunk) throws InvalidInputException {
    byte[] bytes = chunk.bytes();
    if (!Bytes.contains(bytes, chunk.start(), chunk.end(), BACKSLASHES)) {
      return;
    }
    CsvParser parser = chunk.layout().createCsvParser(chunk.layout().delimiter());
    for (var cursor = new LineCursor(chunk); cursor.advance(); ) {
      if (isAmbiguous(parser, bytes, cursor.getStart(), cursor.getEnd())) {
        throw new InvalidInputException(
            chunk.path(),
            ("the record at offset %d has \\\\ in quotes, which Spark writes for one backslash or for"
                    + " two, depending on its escape option. Export it as Parquet, or rename the"
                    + " file to read two")
                .formatted(chunk.getOffset(cursor.getStart())));
      }
    }
  }

  private static boolean isAmbiguous(CsvParser parser, byte[] bytes, int start, int end) {
    try {
      if (!Bytes.contains(bytes, start, end, BACKSLASHES)
          || parser.parseRecord(bytes, start, end).hasBackslashEscapes()) {
        return false;
      }
    } catch (IllegalArgumentException _) {
      return false; // The job reports it as a bad record.
    }
    for (int index = 0; index < parser.getFieldCount(); index++) {
      int fieldStart = ByteRange.getStart(parser.getField(index));
      if (fieldStart > start
          && bytes[fieldStart - 1] == '"'
          && Bytes.contains(
              bytes, fieldStart, ByteRange.getEnd(parser.getField(index)), BACKSLASHES)) {
        return true;
      }
    }
    return false;
  }
}
