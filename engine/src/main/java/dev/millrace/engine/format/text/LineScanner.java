package dev.millrace.engine.format.text;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.Utf8;
import dev.millrace.engine.format.text.CsvMasks.Quoting;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.InputSource;
import dev.millrace.engine.program.TextLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Divides a split's chunks into cache-sized blocks of whole records, and indexes each block. */
public final class LineScanner {
  private static final int BLOCK_BYTES = 16 << 10;

  /** A longer line has no field index, whose size could be four times that of the line. */
  private static final int MAX_INDEXED_LINE_BYTES = 1 << 20;

  private final InputSource input;
  private final boolean reusesBuffers;
  private final SeparatorIndex index = new SeparatorIndex();
  private final ByteMatcher matcher = new ByteMatcher();
  private long[] lineFeeds = {};
  private long[] delimiters = {};
  private long[] quotes = {};
  private long[] carriageReturns = {};
  private @Nullable InputChunk chunk;
  private @Nullable FileState file;

  private byte[] bytes = {};
  private int position;

  /** Whether the range that the matcher last loaded is ASCII. */
  private boolean isAscii;

  /**
   * Creates a scanner.
   *
   * @param reusesBuffers whether nothing refers to a block's lines once the next block is read
   */
  public LineScanner(InputSource input, boolean reusesBuffers) {
    this.input = input;
    this.reusesBuffers = reusesBuffers;
  }

  /** Returns the next block, or null at the end of the split. */
  public @Nullable LineBlock readBlock() {
    if (file != null) {
      file.throwIfFailed();
    }
    while (chunk == null || file == null || position == chunk.end()) {
      if (chunk != null && reusesBuffers) {
        input.recycle(chunk);
      }
      chunk = input.readChunk();

      if (chunk == null) {
        return null;
      }
      startChunk(chunk);
    }
    return scanBlock(chunk, file);
  }

  private void startChunk(InputChunk next) {
    if (file == null || !next.path().equals(file.uri)) {
      file = new FileState(next, Dialect.ofLayout(next.layout()));
    }
    int paddedEnd = next.end() + InputChunk.PADDING_BYTES;
    bytes =
        next.bytes().length >= paddedEnd ? next.bytes() : Arrays.copyOf(next.bytes(), paddedEnd);
    position = next.start();
  }

  private LineBlock scanBlock(InputChunk chunk, FileState file) {
    int start = position;
    int requestedDialect = file.requestedDialect;
    file.requestedDialect = Dialect.NONE;
    int length = matchLineFeeds(start, Math.min(BLOCK_BYTES, chunk.end() - start));
    if (length == 0) {
      length = Bytes.findByte(bytes, start, chunk.end(), (byte) '\n') + 1 - start;
      if (length > MAX_INDEXED_LINE_BYTES) {
        return scanRecords(chunk, file, start + 1);
      }
      matchLineFeeds(start, length);
    }
    int end = start + length;
    boolean isValid = isAscii || Utf8.isValid(bytes, start, end);
    int dialect =
        isValid && Dialect.isIndexable(requestedDialect) ? requestedDialect : Dialect.NONE;
    // The masks know only RFC 4180, which agrees with backslash escapes where neither has one.
    boolean usesBackslash = file.layout.quoting() == TextLayout.Quoting.BACKSLASH;
    if ((usesBackslash || file.layout.quoting() == TextLayout.Quoting.DOUBLE_OR_BACKSLASH)
        && matcher.containsByte('\\', Math.ceilDiv(length, Long.SIZE))
        && (usesBackslash || Bytes.contains(bytes, start, end, QuotedFields.BACKSLASH_PAIR))) {
      return scanRecords(chunk, file, end);
    }
    // Only regular quoting proves that no record of a CSV file spans lines.
    boolean isCsvFile = file.layout.isCsv();
    if (isCsvFile
        && !file.isReadAs(dialect)
        && matchDelimiters(length, Dialect.ofLayout(file.layout)) == Quoting.IRREGULAR) {
      return scanRecords(chunk, file, end);
    }
    Quoting quoting = dialect == Dialect.NONE ? Quoting.SIMPLE : matchDelimiters(length, dialect);
    if (quoting == Quoting.IRREGULAR || (usesBackslash && quoting == Quoting.ESCAPED)) {
      return scanRecords(chunk, file, end);
    }
    if (dialect == Dialect.NONE) {
      index.buildLines(start, lineFeeds, Math.ceilDiv(length, Long.SIZE));
    } else {
      index.build(start, lineFeeds, delimiters, Math.ceilDiv(length, Long.SIZE));
    }
    if (!index.hasOnlyRecords(bytes, file.filter, dialect == Dialect.ofLayout(file.layout))) {
      return scanRecords(chunk, file, end);
    }
    position = end;
    boolean needsUnquoting =
        quoting == Quoting.ESCAPED
            || (file.checksQuotes && matcher.containsByte('"', Math.ceilDiv(length, Long.SIZE)));
    return createBlock(chunk, file, dialect, isValid, needsUnquoting);
  }

  /** Returns a block without a field index, of the records that start before {@code minEnd}. */
  private LineBlock scanRecords(InputChunk chunk, FileState file, int minEnd) {
    int start = position;
    var cursor = new LineCursor(chunk.slice(start, chunk.end()));
    index.buildRecords(cursor, minEnd);
    position = cursor.getNextStart();
    return createBlock(chunk, file, Dialect.NONE, Utf8.isValid(bytes, start, position), false);
  }

  private LineBlock createBlock(
      InputChunk chunk, FileState file, int dialect, boolean isValidUtf8, boolean needsUnquoting) {
    return new LineBlock(
        bytes,
        chunk.getOffset(0),
        file,
        reusesBuffers ? index : index.copy(),
        dialect,
        isValidUtf8,
        needsUnquoting);
  }

  /** Matches the line feeds of a range; returns the length up to and including the last, or 0. */
  private int matchLineFeeds(int start, int length) {
    int groupCount = Math.ceilDiv(length, Long.SIZE);
    if (groupCount > lineFeeds.length) {
      lineFeeds = new long[groupCount];
      delimiters = new long[groupCount];
      quotes = new long[groupCount];
      carriageReturns = new long[groupCount];
    }
    matcher.loadBlock(bytes, start, groupCount);
    isAscii = matcher.matchLineFeeds(lineFeeds, groupCount);
    clearMasksAfter(length, lineFeeds);
    for (int group = groupCount - 1; group >= 0; group--) {
      if (lineFeeds[group] != 0) {
        return (group + 1) * Long.SIZE - Long.numberOfLeadingZeros(lineFeeds[group]);
      }
    }
    return 0;
  }

  private Quoting matchDelimiters(int length, int dialect) {
    if (dialect == Dialect.JSON) {
      matcher.matchJsonSpecials(delimiters, Math.ceilDiv(length, Long.SIZE));
      return Quoting.SIMPLE;
    }
    matchRange(length, Dialect.getDelimiter(dialect), delimiters);
    if (!Dialect.isCsv(dialect)) {
      return Quoting.SIMPLE;
    }
    matchRange(length, '"', quotes);
    matchRange(length, '\r', carriageReturns);
    return CsvMasks.removeQuotedDelimiters(
        delimiters, quotes, lineFeeds, carriageReturns, Math.ceilDiv(length, Long.SIZE));
  }

  private void matchRange(int length, char target, long[] masks) {
    matcher.matchBytes(target, masks, Math.ceilDiv(length, Long.SIZE));
    clearMasksAfter(length, masks);
  }

  private static void clearMasksAfter(int length, long[] masks) {
    masks[(length - 1) / Long.SIZE] &= -1L >>> -length;
  }
}
