package dev.millrace.format.text;

import dev.millrace.api.Line;
import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.ConcatenatedJsonException;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.api.internal.DelimitedFields;
import dev.millrace.api.internal.JsonObject;
import dev.millrace.api.internal.Utf8;
import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.TextLayout;
import dev.millrace.format.record.TextLayout.Quoting;

/** Consecutive records of one file, with the positions of their fields in one dialect. */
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

  /**
   * Whether an indexed block has escaped quotes in CSV, or any quote in TSV that may have quoting.
   */
  private final boolean needsUnquoting;

  /** Whether each cell is an indexed field, less any quotes around it. */
  private final boolean hasPlainCells;

  private final boolean isCsv;
  private final boolean isPadded;
  private final int[] lineBoundaries;
  private final int boundaryShift;
  private final int lineCount;
  private final boolean isValidUtf8;

  LineBlock(
      InputChunk chunk,
      FileState file,
      SeparatorIndex index,
      int dialect,
      boolean isValidUtf8,
      boolean needsUnquoting) {
    this.bytes = chunk.bytes();
    this.baseOffset = chunk.getOffset(0);
    this.file = file;
    this.positions = index.positions;
    this.lineBoundaries = index.lineBoundaries;
    this.boundaryShift = index.boundaryShift;
    this.lineCount = index.lineCount;
    this.dialect = dialect;
    this.isValidUtf8 = isValidUtf8;
    this.needsUnquoting = needsUnquoting;
    this.isPadded = file.layout.isPadded();
    isCsv = file.layout.isCsv();
    hasPlainCells = dialect != Dialect.NONE && !needsUnquoting && !isPadded;
  }

  /** Returns the number of records. */
  public int getLineCount() {
    return lineCount;
  }

  public String getUri() {
    return file.uri;
  }

  /** Fails the task if the job has parsed a line in a way that the file's dialect excludes. */
  public void throwIfFailed() {
    file.throwIfFailed();
  }

  /** See {@link TextLayout#triesEmptyText}. */
  public boolean triesEmptyText() {
    return file.layout.triesEmptyText();
  }

  /** Returns whether the line is a blank row, and no bad record, if {@code map} throws for it. */
  public boolean isTriedEmptyText(int lineIndex) {
    return triesEmptyText() && isBlank(lineIndex);
  }

  public Line getLine(int lineIndex) {
    int first = getFirstSeparator(lineIndex);
    return new IndexedLine(this, first, getLastSeparator(lineIndex) - first, getLineEnd(lineIndex));
  }

  /**
   * Precedes the reading of a row's cells. It refuses another number of them than the header's,
   * since any may have shifted.
   */
  void checkCells(int row) {
    int cellCount = hasPlainCells ? getLastSeparator(row) - getFirstSeparator(row) : scanCells(row);
    if (cellCount != file.columnCount) {
      throw FileState.createFieldCountError(cellCount, file.columnCount, "");
    }
  }

  /** Creates the view in one expression, which lets the JIT remove it. */
  Text getCell(int row, int index) {
    byte[] source = bytes;
    int start;
    int end;
    if (hasPlainCells) {
      int separator = getFirstSeparator(row) + index;
      start = positions[separator] + 1;
      end = getCellEnd(row, separator, index);
      if (isCsv && source[start] == '"') {
        start++;
        end--;
      }
    } else {
      Text text = TextAccess.wrapCsvField(bytes, scanCell(row, index), file.csvParser);
      source = TextAccess.getBytes(text);
      start = TextAccess.getStart(text);
      end = TextAccess.getEnd(text);
    }
    return TextAccess.wrapBytes(source, start, end);
  }

  /** Returns whether a cell is empty and not in quotes. */
  boolean isCellAbsent(int row, int index) {
    long range = scanCell(row, index);
    return ByteRange.getStart(range) == ByteRange.getEnd(range)
        && bytes[ByteRange.getEnd(range)] != '"';
  }

  boolean isBlank(int row) {
    return RecordFilter.isBlank(
        bytes, getLineStart(row), getLineEnd(row), file.layout.delimiter(), isCsv);
  }

  void scanJsonMembers(int row, JsonMembers members) {
    int end = getLineEnd(row);
    if (members.needsIndex()) {
      file.requestedDialect = Dialect.JSON;
    } else if (members.tryAssignLine(bytes, getLineStart(row), end, isValidUtf8)) {
      return;
    }
    members.assignMembers(bytes, parseJson(getFirstSeparator(row), end), isValidUtf8);
  }

  private int getCellEnd(int row, int separator, int index) {
    return index == file.columnCount - 1 ? getLineEnd(row) : positions[separator + 1];
  }

  /** Returns the number of cells. Checks unread ones too, since the next lines may continue one. */
  private int scanCells(int row) {
    int start = getLineStart(row);
    int end = getLineEnd(row);
    char delimiter = file.layout.delimiter();
    for (int cellStart = start; file.checksQuotes && cellStart < end; ) {
      int cellEnd = Bytes.findByte(bytes, cellStart, end, (byte) delimiter);
      QuotedFields.checkUnquoted(bytes, cellStart, cellEnd);
      cellStart = cellEnd + 1;
    }
    if (dialect != Dialect.NONE) {
      return getLastSeparator(row) - getFirstSeparator(row);
    }
    return isCsv
        ? file.csvParser.parseRecord(bytes, start, end).getFieldCount()
        : scanFieldCount(start, end, delimiter);
  }

  private long scanCell(int row, int index) {
    if (dialect == Dialect.NONE) {
      return isCsv
          ? getCsvContent(file.csvParser, index)
          : scanField(getLineStart(row), getLineEnd(row), file.layout.delimiter(), index);
    }
    int separator = getFirstSeparator(row) + index;
    int start = positions[separator] + 1;
    int end = getCellEnd(row, separator, index);
    return isCsv ? getCsvContent(start, end) : ByteRange.of(start, end);
  }

  /** Returns the index, in {@link #positions}, of the separator before a line. */
  private int getFirstSeparator(int lineIndex) {
    return lineBoundaries[lineIndex << boundaryShift];
  }

  /** Returns the index, in {@link #positions}, of a line's LF. */
  private int getLastSeparator(int lineIndex) {
    return lineBoundaries[(lineIndex << boundaryShift) + 1];
  }

  private int getLineStart(int lineIndex) {
    return positions[getFirstSeparator(lineIndex)] + 1;
  }

  private int getLineEnd(int lineIndex) {
    int lineFeed = positions[getLastSeparator(lineIndex)];
    return lineFeed > 0 && bytes[lineFeed - 1] == '\r' ? lineFeed - 1 : lineFeed;
  }

  /** Returns the {@link ByteRange} of the content of an indexed CSV field. */
  long getCsvContent(int start, int end) {
    if (bytes[start] != '"') {
      return isPadded ? removePadding(start, end) : ByteRange.of(start, end);
    }
    boolean isEscaped =
        needsUnquoting && Bytes.findByte(bytes, start + 1, end, (byte) '"') < end - 1;
    return ByteRange.of(start + 1, end - 1, isEscaped);
  }

  /** Finds a field without the index. */
  long scanField(int start, int end, char delimiter, int index) {
    return checkUtf8(DelimitedFields.findField(bytes, start, end, delimiter, index));
  }

  CsvParser scanCsvFields(int start, int end, char delimiter) {
    CsvParser parser = file.layout.createCsvParser(delimiter);
    file.checkCsvAllowed(delimiter);
    return parser.parseRecord(bytes, start, end);
  }

  JsonObject parseJson(int firstSeparator, int end) {
    int start = positions[firstSeparator] + 1;
    try {
      return dialect == Dialect.JSON
          ? JsonObject.parseIndexedLine(bytes, start, end, positions, firstSeparator + 1)
          : JsonObject.parse(bytes, start, end);
    } catch (ConcatenatedJsonException _) {
      // As one bad record, any number of records could be skipped.
      throw file.failTask(
          "the line at offset %d holds several JSON objects; put a line feed after each, for example with jq -c . or, for an array, jq -c '.[]'"
              .formatted(baseOffset + start));
    }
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

  /**
   * Returns the {@link ByteRange} of a parsed field's content, or throws if it is invalid or
   * ambiguous.
   */
  long getCsvContent(CsvParser fields, int index) {
    long range = checkUtf8(fields.getField(index));
    int start = ByteRange.getStart(range);
    int end = ByteRange.getEnd(range);
    if (bytes[end] != '"') {
      return isPadded ? removePadding(start, end) : range;
    }
    if (file.layout.quoting() == Quoting.DOUBLE_OR_BACKSLASH) {
      QuotedFields.checkEscapes(bytes, start, end);
    }
    return range;
  }

  private long removePadding(int start, int end) {
    while (start < end && bytes[start] == ' ') {
      start++;
    }
    while (start < end && bytes[end - 1] == ' ') {
      end--;
    }
    return ByteRange.of(start, end);
  }
}
