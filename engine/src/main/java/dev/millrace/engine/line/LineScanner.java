package dev.millrace.engine.line;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.Utf8;
import dev.millrace.engine.line.CsvMasks.Quoting;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.InputSource;
import dev.millrace.engine.program.TaskContext;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Divides a split's chunks into cache-sized blocks of whole lines, and indexes each block. */
public final class LineScanner {
  private static final int BLOCK_BYTES = 16 << 10;

  /** A longer line has no field index, whose size could be four times that of the line. */
  private static final int MAX_INDEXED_LINE_BYTES = 1 << 20;

  private final InputSource input;
  private final boolean reusesBuffers;
  private final String csvDelimiters;
  private final SeparatorIndex index = new SeparatorIndex();
  private final ByteMatcher matcher = new ByteMatcher();
  private final Map<String, CsvRecordCheck> csvChecksByUri = new LinkedHashMap<>();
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
   * @param csvDelimiters the delimiters of the job's calls of CSV methods
   */
  public LineScanner(InputSource input, boolean reusesBuffers, String csvDelimiters) {
    this.input = input;
    this.reusesBuffers = reusesBuffers;
    this.csvDelimiters = csvDelimiters;
  }

  /** Returns the next block, or null at the end of the split. */
  public @Nullable LineBlock readBlock() {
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

  /** Called once the job has seen every line of the split. */
  public void reportCsvEvidence(TaskContext context) {
    for (Map.Entry<String, CsvRecordCheck> entry : csvChecksByUri.entrySet()) {
      context.addCsvEvidence(entry.getKey(), entry.getValue().getEvidence());
    }
  }

  private void startChunk(InputChunk next) {
    if (file == null || !file.uri.equals(next.path())) {
      file =
          new FileState(
              next,
              file == null ? Dialect.ofDelimited('\t') : file.requestedDialect,
              csvDelimiters);
      csvChecksByUri.put(file.uri, file.csvCheck);
    }
    int paddedEnd = next.end() + InputChunk.PADDING_BYTES;
    bytes =
        next.bytes().length >= paddedEnd ? next.bytes() : Arrays.copyOf(next.bytes(), paddedEnd);
    position = next.start();
  }

  private LineBlock scanBlock(InputChunk chunk, FileState file) {
    int start = position;
    long baseOffset = chunk.fileOffset() - chunk.start();
    int length = matchLineFeeds(start, Math.min(BLOCK_BYTES, chunk.end() - start));
    if (length == 0) {
      length = Bytes.findByte(bytes, start, chunk.end(), (byte) '\n') + 1 - start;
      if (length > MAX_INDEXED_LINE_BYTES) {
        position = start + length;
        boolean isValid = Utf8.isValid(bytes, start, position);
        return new LineBlock(
            bytes,
            baseOffset,
            file,
            SeparatorIndex.ofLine(start, position - 1),
            Dialect.NONE,
            isValid,
            false);
      }
      matchLineFeeds(start, length);
    }
    position = start + length;
    int groupCount = Math.ceilDiv(length, Long.SIZE);
    boolean isValid = isAscii || Utf8.isValid(bytes, start, position);
    int dialect =
        isValid && Dialect.isIndexable(file.requestedDialect)
            ? file.requestedDialect
            : Dialect.NONE;
    file.requestedDialect = Dialect.NONE;
    Quoting quoting = dialect == Dialect.NONE ? Quoting.SIMPLE : matchDelimiters(length, dialect);
    if (quoting == Quoting.IRREGULAR) {
      dialect = Dialect.NONE;
    }
    if (dialect == Dialect.NONE) {
      index.buildLines(start, lineFeeds, groupCount);
    } else {
      index.build(start, lineFeeds, delimiters, groupCount);
    }
    return new LineBlock(
        bytes,
        baseOffset,
        file,
        reusesBuffers ? index : index.copy(),
        dialect,
        isValid,
        quoting == Quoting.ESCAPED);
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
