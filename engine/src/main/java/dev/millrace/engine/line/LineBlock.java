package dev.millrace.engine.line;

import dev.millrace.api.Line;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvFields;
import dev.millrace.api.internal.DelimitedFields;
import dev.millrace.api.internal.UnbalancedQuoteException;
import dev.millrace.api.internal.Utf8;

/** Consecutive lines of one file, with the positions of their fields in one dialect. */
public final class LineBlock {
  final byte[] bytes;

  /** The file offset of {@code bytes[0]}. */
  final long baseOffset;

  final FileState file;
  final CsvRecordCheck csvCheck;
  final int[] positions;

  /**
   * The dialect of {@link #positions}; NONE unless every line is valid UTF-8 and well-formed in it.
   */
  final int dialect;

  final boolean hasEscapedQuotes;
  private final int[] lineBoundaries;
  private final int lineCount;
  private final boolean isValidUtf8;

  LineBlock(
      byte[] bytes,
      long baseOffset,
      FileState file,
      SeparatorIndex index,
      int dialect,
      boolean isValidUtf8,
      boolean hasEscapedQuotes) {
    this.bytes = bytes;
    this.baseOffset = baseOffset;
    this.file = file;
    this.csvCheck = file.csvCheck;
    this.positions = index.positions;
    this.lineBoundaries = index.lineBoundaries;
    this.lineCount = index.lineCount;
    this.dialect = dialect;
    this.isValidUtf8 = isValidUtf8;
    this.hasEscapedQuotes = hasEscapedQuotes;
  }

  /** Returns the number of lines, empty ones included. */
  public int getLineCount() {
    return lineCount;
  }

  public String getUri() {
    return file.uri;
  }

  public boolean isLineEmpty(int lineIndex) {
    return getLineStart(lineIndex) == getLineEnd(lineIndex);
  }

  public Line getLine(int lineIndex) {
    int first = lineBoundaries[lineIndex];
    return new IndexedLine(
        this, first, lineBoundaries[lineIndex + 1] - first, getLineEnd(lineIndex));
  }

  /**
   * Checks a line after the job has seen it, even if the job ignored it or caught an exception.
   *
   * @throws UnbalancedQuoteException if the split has reached a CSV record of several lines
   */
  public void checkRecordComplete(int lineIndex) {
    if (Dialect.isCsv(dialect)) {
      csvCheck.checkEarlierLines();
    } else if (csvCheck.isEnabled()) {
      csvCheck.checkLine(this, getLineStart(lineIndex), getLineEnd(lineIndex));
    }
  }

  private int getLineStart(int lineIndex) {
    return positions[lineBoundaries[lineIndex]] + 1;
  }

  private int getLineEnd(int lineIndex) {
    int lineFeed = positions[lineBoundaries[lineIndex + 1]];
    return lineFeed > getLineStart(lineIndex) && bytes[lineFeed - 1] == '\r'
        ? lineFeed - 1
        : lineFeed;
  }

  /** Finds a field without the index. */
  long scanField(int start, int end, char delimiter, int index) {
    return checkUtf8(DelimitedFields.findField(bytes, start, end, delimiter, index));
  }

  long[] scanCsvFields(int start, int end, char delimiter) {
    return CsvFields.findFields(bytes, start, end, delimiter);
  }

  int scanFieldCount(int start, int end, char delimiter) {
    return 1 + Bytes.countByte(bytes, start, end, DelimitedFields.checkDelimiter(delimiter));
  }

  /** Returns {@code range}, or throws if its content is not valid UTF-8. */
  long checkUtf8(long range) {
    if (!isValidUtf8) {
      Utf8.checkValid(bytes, ByteRange.getStart(range), ByteRange.getEnd(range));
    }
    return range;
  }
}
