package dev.millrace.engine.format.text;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.engine.input.StorageFailures;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.program.TextLayout;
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
  private final boolean keepsEmptyLines;
  private int nextStart;
  private int start;
  private int end;

  public LineCursor(InputChunk chunk) {
    this(chunk, false);
  }

  private LineCursor(InputChunk chunk, boolean keepsEmptyLines) {
    TextLayout layout = chunk.layout();
    this.chunk = chunk;
    this.keepsEmptyLines = keepsEmptyLines;
    bytes = chunk.bytes();
    filter = new RecordFilter(layout);
    csvParser = layout.isCsv() ? layout.createCsvParser(layout.delimiter()) : null;
    nextStart = chunk.start();
  }

  /** Returns a cursor for which an empty line is a record, as in Hadoop Streaming. */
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
      if (end > start ? isRecord() : keepsEmptyLines && start == lineStart) {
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

  private boolean isRecord() {
    return switch (filter.classifyLine(bytes, start, end)) {
      case RECORD -> true;
      case SKIPPED -> false;
      case DIFFERENT_HEADER ->
          throw createFailure(
              "is a header with other columns, or another order, than the first; divide the file"
                  + " there or, if the line is a record, rename the header's columns"
                  + describeTitleGuess());
      case HEADER_OR_RECORD ->
          throw createFailure(
              "equals the header; with one column it may be a record or a repeated header, so"
                  + " remove it or rename the column");
    };
  }

  private String describeTitleGuess() {
    TextLayout.Header header = chunk.layout().header();
    return header != null && header.kind() == TextLayout.HeaderKind.AFTER_TITLE
        ? ". The file's first line may be the header or a title above it; --input-format text takes"
            + " it as the header"
        : "";
  }

  private TaskFailure createFailure(String problem) {
    return StorageFailures.toTaskFailure(
        new InvalidInputException(
            chunk.path(), "the line at offset " + chunk.getOffset(start) + " " + problem));
  }
}
