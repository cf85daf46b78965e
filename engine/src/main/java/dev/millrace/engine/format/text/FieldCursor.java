package dev.millrace.engine.format.text;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.engine.program.TextLayout;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The fields of the current line of a CSV or TSV block, from its index or else from a scan. */
final class FieldCursor {
  private final int dialect;
  private final char delimiter;
  private final int columnCount;
  private final boolean isCsv;

  private final CsvParser parser;

  /** The separators of the current line of a TSV block without an index. */
  private final int[] scannedPositions;

  private @Nullable LineBlock block;
  private byte[] bytes = {};
  private int[] positions = {};
  private boolean isIndexed;
  private boolean isIndexedWithoutEscapes;
  private boolean checksQuotes;

  private int firstSeparator;
  private int lineEnd;

  FieldCursor(TextLayout layout) {
    dialect = Dialect.ofLayout(layout);
    delimiter = layout.delimiter();
    columnCount = layout.getColumnCount();
    isCsv = layout.isCsv();

    parser = layout.createCsvParser(delimiter);
    scannedPositions = new int[columnCount + 1];
  }

  void startBlock(LineBlock next) {
    block = next;
    bytes = next.bytes;
    isIndexed = next.dialect == dialect;
    isIndexedWithoutEscapes = isIndexed && !(isCsv && (next.needsUnquoting || next.isPadded));
    checksQuotes = next.file.checksQuotes && (!isIndexed || next.needsUnquoting);
    positions = isIndexed ? next.positions : scannedPositions;
  }

  /** Refuses a line with another number of fields than the header, since any may have shifted. */
  void moveToLine(int lineIndex) {
    LineBlock current = Objects.requireNonNull(block);
    lineEnd = current.getLineEnd(lineIndex);
    firstSeparator = current.getFirstSeparator(lineIndex);
    int fieldCount =
        isIndexed
            ? current.getLastSeparator(lineIndex) - firstSeparator
            : scanLine(current.getLineStart(lineIndex));
    if (checksQuotes) {
      checkQuotedFields(Math.min(fieldCount, columnCount));
    }
    if (fieldCount != columnCount) {
      throw createFieldCountError(fieldCount);
    }
  }

  Text getText(int index) {
    byte[] source = bytes;
    int start;
    int end;
    if (isIndexedWithoutEscapes) {
      start = positions[firstSeparator + index] + 1;
      end = Math.min(lineEnd, positions[firstSeparator + index + 1]);
      if (isCsv && source[start] == '"') {
        start++;
        end--;
      }
    } else {
      Text text = scanText(index);
      source = TextAccess.getBytes(text);
      start = TextAccess.getStart(text);
      end = TextAccess.getEnd(text);
    }
    return TextAccess.wrapBytes(source, start, end);
  }

  /** Returns whether a field is empty and not in quotes. */
  boolean isAbsent(int index) {
    long range = getRange(index);
    int end = ByteRange.getEnd(range);
    return ByteRange.getStart(range) == end && bytes[end] != '"';
  }

  private Text scanText(int index) {
    long range = Objects.requireNonNull(block).checkCsvContent(getRange(index));
    return TextAccess.wrapCsvField(bytes, range, parser);
  }

  private long getRange(int index) {
    if (!isIndexed && isCsv) {
      return parser.getField(index);
    }
    int start = positions[firstSeparator + index] + 1;
    int end = Math.min(lineEnd, positions[firstSeparator + index + 1]);
    return isCsv
        ? Objects.requireNonNull(block).getCsvContent(start, end)
        : ByteRange.of(start, end);
  }

  /** Checks unread fields too, since the next lines may continue one. */
  private void checkQuotedFields(int fieldCount) {
    for (int index = 0; index < fieldCount; index++) {
      long range = getRange(index);
      QuotedFields.checkUnquoted(bytes, ByteRange.getStart(range), ByteRange.getEnd(range));
    }
  }

  /** Returns the line's number of fields. */
  private int scanLine(int start) {
    if (isCsv) {
      return parser.parseRecord(bytes, start, lineEnd).getFieldCount();
    }
    firstSeparator = 0;
    positions[0] = start - 1;
    int fieldCount = 0;
    for (int position = start; position <= lineEnd; position++) {
      position = Bytes.findByte(bytes, position, lineEnd, (byte) delimiter);
      positions[Math.min(++fieldCount, columnCount)] = position;
    }
    return fieldCount;
  }

  private IllegalArgumentException createFieldCountError(int fieldCount) {
    return new IllegalArgumentException(
        "the line's field count is " + fieldCount + " but the header's is " + columnCount);
  }
}
