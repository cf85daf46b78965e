package dev.millrace.engine.format.text;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.engine.input.StorageFailures;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.program.TextLayout;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of a chunk, without their LF or CRLF. A record is one line or, in CSV,
 * several. {@link RecordFilter} says which lines are none.
 */
public final class LineCursor {
  private final InputChunk chunk;
  private final byte[] bytes;
  private final RecordFilter filter;
  private final @Nullable CsvParser csvParser;
  private final boolean isVerbatim;
  private int nextStart;
  private int start;
  private int end;

  public LineCursor(InputChunk chunk) {
    this(chunk, false);
  }

  private LineCursor(InputChunk chunk, boolean isVerbatim) {
    TextLayout layout = chunk.layout();
    this.chunk = chunk;
    this.isVerbatim = isVerbatim;
    bytes = chunk.bytes();
    filter = new RecordFilter(layout);
    csvParser = layout.isCsv() ? layout.createCsvParser(layout.delimiter()) : null;
    nextStart = chunk.start();
  }

  /**
   * Returns a cursor for which an empty line or a blank row is a record, as in Hadoop Streaming.
   */
  public static LineCursor withEmptyLines(InputChunk chunk) {
    return new LineCursor(chunk, true);
  }

  /**
   * Moves to the next record, and returns false when there is none.
   *
   * @throws TaskFailure at a later header that cannot be skipped
   */
  public boolean advance() {
    while (nextStart < chunk.end()) {
      int lineStart = nextStart;
      start = RecordFilter.skipNonText(bytes, lineStart);
      int lineFeed =
          csvParser == null
              ? Bytes.findByte(bytes, start, chunk.end(), (byte) '\n')
              : csvParser.findRecordEnd(bytes, start, chunk.end(), true);
      nextStart = lineFeed + 1;
      end = RecordFilter.removeCarriageReturn(bytes, start, lineFeed);
      if (isRecord(start > lineStart)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the index of the current record's first byte. */
  public int getStart() {
    return start;
  }

  /** Returns the index after the current record's last byte. */
  public int getEnd() {
    return end;
  }

  /** Returns the index after the current record's LF. */
  public int getNextStart() {
    return nextStart;
  }

  private boolean isRecord(boolean followsNonText) {
    RecordFilter.Verdict verdict =
        followsNonText && start == end
            ? RecordFilter.Verdict.EMPTY_LINE
            : filter.classifyLine(bytes, start, end, start);
    boolean isRecord =
        switch (verdict) {
          case RECORD -> true;
          case EMPTY_LINE, BLANK_ROW -> isVerbatim && !(followsNonText && start == end);
          case TITLE, DIRECTIVE, REPEATED_HEADER -> false;
          case DIFFERENT_HEADER ->
              throw createFailure(
                  "is a header with other columns, or another order, than the first; divide the file"
                      + " there or, if the line is a record, pass --repeated-header keep");
          case HEADER_OR_RECORD ->
              throw createFailure(
                  "equals the header, but is also a valid record; pass --repeated-header skip or keep");
        };
    if (!isRecord) {
      chunk.tally().addSkippedLine(Objects.requireNonNull(verdict.skipReason));
    }
    return isRecord;
  }

  private TaskFailure createFailure(String problem) {
    return StorageFailures.toTaskFailure(
        new InvalidInputException(
            chunk.path(), "the line at offset " + chunk.getOffset(start) + " " + problem));
  }
}
