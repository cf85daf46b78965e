package dev.millrace.format.text;

import static dev.millrace.format.record.Loops.hoistNullCheck;

import dev.millrace.format.record.InputChunk;
import java.util.Arrays;

/** The positions of a block's delimiters and line feeds. */
final class SeparatorIndex {
  private static final int UNROLLED_COUNT = 8;

  /** Ascending indexes into the block's bytes. The first is that of the byte before the block. */
  int[] positions = {};

  /** For each line, and for the block's end, the index in positions of the separator before it. */
  int[] lineBoundaries = {};

  int lineCount;

  /** 0 if the lines are adjacent. 1 if each has two boundaries, because bytes may lie between. */
  int boundaryShift;

  SeparatorIndex copy() {
    var copy = new SeparatorIndex();
    int boundaryCount = (lineCount << boundaryShift) + 1 - boundaryShift;
    copy.positions =
        Arrays.copyOf(positions, lineCount == 0 ? 0 : lineBoundaries[boundaryCount - 1] + 1);
    copy.lineBoundaries = Arrays.copyOf(lineBoundaries, boundaryCount);
    copy.lineCount = lineCount;
    copy.boundaryShift = boundaryShift;
    return copy;
  }

  /**
   * Replaces the index by that of the cursor's next records, without delimiters, up to the first
   * that reaches {@code minEnd}.
   */
  void buildRecords(LineCursor cursor, int minEnd) {
    // A record has two entries, and may be a single LF.
    reserveGroups(2 * Math.ceilDiv(minEnd - cursor.getNextStart(), Long.SIZE));
    int count = 0;
    while (cursor.getNextStart() < minEnd && cursor.advance()) {
      lineBoundaries[count] = count;
      positions[count++] = cursor.getStart() - 1;
      lineBoundaries[count] = count;
      positions[count++] = cursor.getNextStart() - 1;
    }
    lineCount = count / 2;
    boundaryShift = 1;
  }

  /** Returns whether each line of a block that {@link #build} indexed is one whole record. */
  boolean hasOnlyRecords(InputChunk chunk, RecordFilter filter, boolean hasFileDelimiters) {
    int columnIndex = hasFileDelimiters ? Math.max(0, filter.numericColumnIndex) : 0;
    int start = positions[0] + 1;
    for (int lineIndex = 1; lineIndex <= lineCount; lineIndex++) {
      int boundary = lineBoundaries[lineIndex];
      int lineFeed = positions[boundary];
      int fieldStart =
          columnIndex == 0
              ? start
              : positions[Math.min(lineBoundaries[lineIndex - 1] + columnIndex, boundary - 1)] + 1;
      if (!filter.isWholeRecord(chunk, start, lineFeed, fieldStart)) {
        return false;
      }
      start = lineFeed + 1;
    }
    return true;
  }

  boolean hasLineWithFewerFields(int fieldCount) {
    for (int lineIndex = 0; lineIndex < lineCount; lineIndex++) {
      if (lineBoundaries[lineIndex + 1] - lineBoundaries[lineIndex] < fieldCount) {
        return true;
      }
    }
    return false;
  }

  /** Replaces the index by that of the block at {@code start}, given its match masks. */
  void build(int start, long[] lineFeeds, long[] delimiters, int groupCount) {
    reserveGroups(groupCount);
    int[] positions = this.positions;
    int[] lineBoundaries = hoistNullCheck(this.lineBoundaries);
    hoistNullCheck(lineFeeds);
    hoistNullCheck(delimiters);

    positions[0] = start - 1;
    int positionCount = 1;
    int boundaryCount = 1;
    // Entries are written before it is known that they exist, and overwritten if they do not. That
    // is cheaper than the branch mispredictions of a loop over each mask's bits.
    for (int group = 0; group < groupCount; group++) {
      long lineFeedMask = lineFeeds[group];
      long separators = lineFeedMask | delimiters[group];
      int boundaryIndex = boundaryCount;
      boundaryCount += Long.bitCount(lineFeedMask);
      do {
        long precedingSeparators = separators & (Long.lowestOneBit(lineFeedMask) - 1);
        lineBoundaries[boundaryIndex++] = positionCount + Long.bitCount(precedingSeparators);
        lineFeedMask &= lineFeedMask - 1;
      } while (lineFeedMask != 0);

      int groupStart = start + group * Long.SIZE;
      int positionIndex = positionCount;
      positionCount += Long.bitCount(separators);
      do {
        for (int step = 0; step < UNROLLED_COUNT; step++) {
          positions[positionIndex + step] = groupStart + Long.numberOfTrailingZeros(separators);
          separators &= separators - 1;
        }
        positionIndex += UNROLLED_COUNT;
      } while (separators != 0);
    }
    lineCount = boundaryCount - 1;
    boundaryShift = 0;
  }

  /** Like {@link #build} without delimiters. Most groups have at most one line feed. */
  void buildLines(int start, long[] lineFeeds, int groupCount) {
    reserveGroups(groupCount);
    positions[0] = start - 1;
    int count = 1;
    for (int group = 0; group < groupCount; group++) {
      long mask = lineFeeds[group];
      int index = count;
      count += Long.bitCount(mask);
      do {
        lineBoundaries[index] = index;
        positions[index++] = start + group * Long.SIZE + Long.numberOfTrailingZeros(mask);
        mask &= mask - 1;
      } while (mask != 0);
    }
    lineCount = count - 1;
    boundaryShift = 0;
  }

  private void reserveGroups(int groupCount) {
    int capacity = groupCount * Long.SIZE + 2 * UNROLLED_COUNT;
    if (positions.length < capacity) {
      positions = new int[capacity + capacity / 8];
      lineBoundaries = new int[positions.length];
    }
  }
}
