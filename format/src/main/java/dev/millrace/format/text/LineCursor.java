package dev.millrace.format.text;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.InputTally.SkipReason;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.format.record.TextLayout;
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

  /** If {@code isVerbatim}, an empty line or a blank row is a record, as in Hadoop Streaming. */
  public LineCursor(InputChunk chunk, boolean isVerbatim) {
    TextLayout layout = chunk.layout();
    this.chunk = chunk;
    this.isVerbatim = isVerbatim;
    bytes = chunk.bytes();
    filter = new RecordFilter(layout);
    csvParser = layout.joinsLines() ? layout.createCsvParser(layout.delimiter()) : null;
    nextStart = chunk.start();
  }

  /**
   * Moves to the next record, and returns false when there is none.
   *
   * @throws TaskFailure at a later header that cannot be skipped
   */
  public boolean advance() {
    while (nextStart < chunk.end()) {
      int lineStart = nextStart;
      start = InputChunk.skipNonText(bytes, lineStart);
      int lineFeed =
          csvParser == null
              ? Bytes.findByte(bytes, start, chunk.end(), (byte) '\n')
              : csvParser.findRecordEnd(bytes, start, chunk.end(), true);
      nextStart = lineFeed + 1;
      end = RecordFilter.removeCarriageReturn(bytes, start, lineFeed);
      boolean hasText = start == lineStart || start < end;
      SkipReason reason =
          hasText ? filter.findSkipReason(chunk, start, end) : SkipReason.EMPTY_LINE;
      if (reason == null && !isVerbatim) {
        filter.checkNotFragment(chunk, start, end);
      }
      boolean isBlank = reason == SkipReason.EMPTY_LINE || reason == SkipReason.BLANK_ROW;
      if (reason == null || (isVerbatim && hasText && isBlank)) {
        return true;
      }
      chunk.tally().addSkippedLine(reason);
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
}
