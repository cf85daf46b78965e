package dev.millrace.format.text;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.Utf8;
import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.TextLayout;
import dev.millrace.format.text.ByteMatcher.Quoting;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Divides a split's chunks into cache-sized blocks of whole records, and indexes each block. */
public final class LineScanner {
  private static final int BLOCK_BYTES = 16 << 10;

  /** A longer line has no field index, whose size could be four times that of the line. */
  private static final int MAX_INDEXED_LINE_BYTES = 1 << 20;

  /** Supplies chunks, and then null. */
  public interface ChunkReader<E extends Exception> {
    @Nullable InputChunk readChunk() throws E;
  }

  private final boolean reusesBuffers;
  private final SeparatorIndex index = new SeparatorIndex();
  private final ByteMatcher matcher = new ByteMatcher();
  private @Nullable InputChunk chunk;
  private @Nullable FileState file;
  private int position;

  /**
   * @param reusesBuffers whether nothing refers to a block's lines once the next block is read
   */
  public LineScanner(boolean reusesBuffers) {
    this.reusesBuffers = reusesBuffers;
  }

  /** Returns the next block, or null after the last chunk. */
  public <E extends Exception> @Nullable LineBlock readBlock(
      ChunkReader<E> input, Consumer<InputChunk> recycler) throws E {
    if (file != null) {
      file.throwIfFailed();
    }
    while (chunk == null || file == null || position == chunk.end()) {
      if (chunk != null && reusesBuffers) {
        recycler.accept(chunk);
      }
      chunk = input.readChunk();
      if (chunk == null) {
        return null;
      }
      if (file == null || !chunk.path().equals(file.uri)) {
        file = new FileState(chunk);
      }
      position = chunk.start();
    }
    return scanBlock(chunk, file);
  }

  private LineBlock scanBlock(InputChunk chunk, FileState file) {
    int start = position;
    byte[] bytes = chunk.bytes();
    int requestedDialect = file.requestedDialect;
    file.requestedDialect = Dialect.NONE;
    int length = matcher.loadLines(bytes, start, Math.min(BLOCK_BYTES, chunk.end() - start));
    if (length == 0) {
      length = Bytes.findByte(bytes, start, chunk.end(), (byte) '\n') + 1 - start;
      if (length > MAX_INDEXED_LINE_BYTES) {
        return scanRecords(chunk, file, start + 1);
      }
      matcher.loadLines(bytes, start, length);
    }
    int end = start + length;
    boolean isValid = matcher.isAscii || Utf8.isValid(bytes, start, end);
    int dialect =
        isValid && Dialect.isIndexable(requestedDialect) ? requestedDialect : Dialect.NONE;
    // The masks know only RFC 4180, which agrees with backslash escapes where neither has one.
    boolean usesBackslash = file.layout.quoting() == TextLayout.Quoting.BACKSLASH;
    if ((usesBackslash || file.layout.quoting() == TextLayout.Quoting.DOUBLE_OR_BACKSLASH)
        && matcher.containsByte('\\')
        && (usesBackslash || Bytes.contains(bytes, start, end, QuotedFields.BACKSLASH_PAIR))) {
      return scanRecords(chunk, file, end);
    }
    boolean hasFileDelimiters = dialect == Dialect.ofLayout(file.layout);
    // Only regular quoting proves that no record of a CSV file spans lines.
    if (file.layout.isCsv()
        && !hasFileDelimiters
        && matcher.matchDelimiters(Dialect.ofLayout(file.layout)) == Quoting.IRREGULAR) {
      return scanRecords(chunk, file, end);
    }
    Quoting quoting = matcher.matchDelimiters(dialect);
    if (quoting == Quoting.IRREGULAR || (usesBackslash && quoting == Quoting.ESCAPED)) {
      return scanRecords(chunk, file, end);
    }
    if (dialect == Dialect.NONE) {
      index.buildLines(start, matcher.lineFeeds, matcher.groupCount);
    } else {
      index.build(start, matcher.lineFeeds, matcher.delimiters, matcher.groupCount);
    }
    boolean hasTsvQuote = file.checksQuotes && matcher.containsByte('"');
    if ((hasTsvQuote && (!hasFileDelimiters || index.hasLineWithFewerFields(file.columnCount)))
        || !index.hasOnlyRecords(chunk, file.filter, hasFileDelimiters)) {
      return scanRecords(chunk, file, end);
    }
    position = end;
    boolean needsUnquoting = quoting == Quoting.ESCAPED || hasTsvQuote;
    return new LineBlock(chunk, file, takeIndex(), dialect, isValid, needsUnquoting);
  }

  /** Returns a block without a field index, of the records that start before {@code minEnd}. */
  private LineBlock scanRecords(InputChunk chunk, FileState file, int minEnd) {
    int start = position;
    var cursor = new LineCursor(chunk.slice(start, chunk.end()));
    index.buildRecords(cursor, minEnd);
    position = cursor.getNextStart();
    return new LineBlock(
        chunk,
        file,
        takeIndex(),
        Dialect.NONE,
        Utf8.isValid(chunk.bytes(), start, position),
        false);
  }

  private SeparatorIndex takeIndex() {
    return reusesBuffers ? index : index.copy();
  }
}
