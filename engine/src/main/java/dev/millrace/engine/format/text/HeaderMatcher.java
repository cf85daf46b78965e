package dev.millrace.engine.format.text;

import dev.millrace.api.internal.Bytes;
import dev.millrace.engine.format.text.RecordFilter.Verdict;
import java.util.BitSet;
import java.util.stream.LongStream;

/**
 * Recognizes a later header among the records of a file with several columns. It runs for each
 * line, and leaves most at their first number.
 */
final class HeaderMatcher {
  /** The hash of a cell without a significant character. */
  private static final long EMPTY_HASH = 0;

  /** Stands for the hash of a cell that starts like no name. */
  private static final long UNKNOWN_HASH = -1;

  private final byte delimiter;
  private final long[] nameHashes;

  /** Whether a name starts with each byte, after {@link #foldCase}. */
  private final boolean[] isInitial = new boolean[256];

  HeaderMatcher(byte[] line, char delimiter) {
    this.delimiter = (byte) delimiter;
    LongStream.Builder hashes = LongStream.builder();
    for (int start = 0; start <= line.length; ) {
      int end = findCellEnd(line, start, line.length);
      int first = skipIgnored(line, start, end);
      if (first < end) {
        isInitial[foldCase(line[first])] = true;
      }
      hashes.add(hashCell(line, first, end));
      start = end + 1;
    }
    nameHashes = hashes.build().toArray();
  }

  /**
   * Classifies a line that is not empty. It is a different header if at least half of its cells, or
   * of the header's, are the header's names, and none of the others is a number.
   */
  Verdict classifyLine(byte[] bytes, int start, int end) {
    int initial = foldCase(bytes[bytes[start] == '"' ? start + 1 : start]);
    return isDigit(initial) && !isInitial[initial]
        ? Verdict.RECORD
        : compareCells(bytes, start, end);
  }

  private Verdict compareCells(byte[] bytes, int start, int end) {
    BitSet matchedColumns = null;
    int matchCount = 0;
    int cellCount = 0;
    int mismatchCount = 0;
    boolean isIdentical = true;
    boolean hasOnlyNames = true;
    for (int cellStart = start; cellStart <= end; cellCount++) {
      int first = skipIgnored(bytes, cellStart, end);
      int initial = first < end && bytes[first] != delimiter ? foldCase(bytes[first]) : 0;
      if (isDigit(initial) && !isInitial[initial]) {
        return Verdict.RECORD;
      }
      int cellEnd = findCellEnd(bytes, cellStart, end);
      long hash =
          initial == 0 || isInitial[initial] ? hashCell(bytes, first, cellEnd) : UNKNOWN_HASH;
      int column = findColumn(hash, cellCount);
      isIdentical &= column == cellCount;
      if (column < 0) {
        if (isDigit(initial) || ++mismatchCount > matchCount + nameHashes.length / 2 + 1) {
          return Verdict.RECORD;
        }
      } else if (hash != EMPTY_HASH && !isDigit(initial)) {
        matchedColumns = matchedColumns == null ? new BitSet() : matchedColumns;
        hasOnlyNames &= !matchedColumns.get(column);
        matchedColumns.set(column);
        matchCount = matchedColumns.cardinality();
      }
      hasOnlyNames &= hash != EMPTY_HASH;
      cellStart = cellEnd + 1;
    }
    if (isIdentical && cellCount == nameHashes.length) {
      return Verdict.SKIPPED;
    }
    boolean isHeader =
        2 * matchCount >= Math.min(cellCount, nameHashes.length)
            && (matchCount > 1 || (hasOnlyNames && cellCount > 1));
    return isHeader ? Verdict.DIFFERENT_HEADER : Verdict.RECORD;
  }

  /** Returns the index of a column whose name has {@code hash}, or -1. */
  private int findColumn(long hash, int preferredColumn) {
    if (preferredColumn < nameHashes.length && nameHashes[preferredColumn] == hash) {
      return preferredColumn;
    }
    for (int column = 0; hash != UNKNOWN_HASH && column < nameHashes.length; column++) {
      if (nameHashes[column] == hash) {
        return column;
      }
    }
    return -1;
  }

  private int findCellEnd(byte[] bytes, int start, int end) {
    boolean isQuoted = start < end && bytes[start] == '"';
    int searchStart = isQuoted ? Bytes.findByte(bytes, start + 1, end, (byte) '"') : start;
    return Bytes.findByte(bytes, searchStart, end, delimiter);
  }

  private int skipIgnored(byte[] bytes, int index, int end) {
    while (index < end && bytes[index] != delimiter && isIgnored(bytes[index])) {
      index++;
    }
    return index;
  }

  /** Returns a 64-bit hash of what {@code ColumnNames.normalizeName} keeps of an ASCII name. */
  private static long hashCell(byte[] bytes, int start, int end) {
    long hash = EMPTY_HASH;
    for (int index = start; index < end; index++) {
      if (!isIgnored(bytes[index])) {
        hash = Long.rotateLeft((hash + foldCase(bytes[index]) + 1) * 0x9E3779B97F4A7C15L, 29);
      }
    }
    return hash;
  }

  private static boolean isIgnored(byte value) {
    return switch (value) {
      case '"', ' ', '_', '-', '(', ')' -> true;
      default -> false;
    };
  }

  private static int foldCase(byte value) {
    return value >= 'A' && value <= 'Z' ? value | 0x20 : value & 0xff;
  }

  private static boolean isDigit(int value) {
    return value >= '0' && value <= '9';
  }
}
