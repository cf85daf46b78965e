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
   * @throws UnbalancedQuoteException if the line starts a CSV record of several lines, or if the
   *     file is read as CSV and this line or an earlier one of the split has an unbalanced quote
   */
  public void checkRecordComplete(int lineIndex) {
    if (file.mayBeCsv || file.isCsv) {
      checkQuotesBalanced(lineIndex);
    }
  }

  private void checkQuotesBalanced(int lineIndex) {
    if (!Dialect.isCsv(dialect)
        && CsvFields.hasOddQuoteCount(bytes, getLineStart(lineIndex), getLineEnd(lineIndex))) {
      recordUnbalancedLine(getLineStart(lineIndex), getLineEnd(lineIndex));
    }
    if (file.isCsv && file.unbalancedLineOffset >= 0) {
      throw new UnbalancedQuoteException(file.unbalancedLineOffset);
    }
  }

  /**
   * A stray quote in a log is harmless. The rest of a CSV record may be parsed in another split.
   */
  private void recordUnbalancedLine(int start, int end) {
    if (file.unbalancedLineOffset < 0) {
      file.unbalancedLineOffset = baseOffset + start;
    }
    for (int index = 0; index < file.csvDelimiters.length(); index++) {
      if (CsvFields.endsInQuotedField(bytes, start, end, file.csvDelimiters.charAt(index))) {
        throw new UnbalancedQuoteException(baseOffset + start);
      }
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
