package dev.millrace.format.parquet;

import static dev.millrace.format.record.Loops.hoistNullCheck;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.format.vector.ColumnVector;
import dev.millrace.format.vector.TextDictionary;
import java.io.IOException;
import java.util.Arrays;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one leaf column a batch at a time.
 *
 * <p>An entry is a pair of levels. Outside lists, each row has one entry and one slot. Within
 * lists, each element of the innermost list has a slot, and an empty or null list has an entry
 * without a slot.
 */
final class LeafReader {
  /** Bounds the entries of a batch of lists, unless the batch is a single row. */
  private static final int LOOKAHEAD_ENTRY_COUNT = 8192;

  final SchemaNode leaf;

  /** The batch's values by slot, as {@link ValueDecoder} gives them. A null's is undefined. */
  long[] values = new long[ParquetReader.BATCH_ROW_COUNT];

  /** The array that binary values refer to. */
  byte[] bytes = {};

  /** Whether each value is known to be valid UTF-8. */
  boolean isValidUtf8;

  /** Present if the batch's values come from a dictionary of valid UTF-8. */
  @Nullable TextDictionary textDictionary;

  /** The number of entries whose levels are in the arrays; 0 if each row has one value. */
  int entryCount;

  long[] definitionLevels = new long[ParquetReader.BATCH_ROW_COUNT];
  long[] repetitionLevels = new long[ParquetReader.BATCH_ROW_COUNT];

  final PageSequence pages;
  private final boolean isBinary;

  private boolean hasNulls;
  private boolean[] nulls = new boolean[ParquetReader.BATCH_ROW_COUNT];

  // Repetition levels are decoded ahead, since only the next row's first entry ends a row.
  private final long[] lookahead;
  private int lookaheadStart;
  private int lookaheadEnd;
  private int copiedBytes;

  LeafReader(SchemaNode leaf, ChunkReader chunk, boolean reusesBuffers) {
    this.leaf = leaf;
    lookahead = new long[leaf.repetitionLevel == 0 ? 0 : LOOKAHEAD_ENTRY_COUNT];
    pages = new PageSequence(leaf, chunk, reusesBuffers);
    Type type = leaf.element.getType();
    isBinary = type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY || type == Type.INT96;
  }

  ChunkReader getChunkReader() {
    return pages.chunk;
  }

  void enableUtf8Check() {
    pages.checksUtf8 = true;
  }

  boolean isNull(int slot) {
    return hasNulls && nulls[slot];
  }

  /** Returns how many rows the next batch may have. A batch of several rows is within one page. */
  int getAvailableRowCount() throws IOException {
    checkRowCount(pages.findEntries());
    if (leaf.repetitionLevel == 0) {
      return Math.min(pages.remainingCount, pages.maxBatchEntryCount);
    }
    fillLookahead();
    int rowCount = 0;
    int end = Math.min(lookaheadEnd, lookaheadStart + 1 + pages.maxBatchEntryCount);
    for (int index = lookaheadStart + 1;
        index < end && rowCount < ParquetReader.BATCH_ROW_COUNT;
        index++) {
      rowCount += lookahead[index] == 0 ? 1 : 0;
    }
    return Math.max(1, rowCount);
  }

  /** Forgets the unread rows of a chunk, before the next starts. */
  void discardChunk() {
    pages.discardChunk();
    lookaheadStart = lookaheadEnd;
  }

  boolean hasNulls() {
    return hasNulls;
  }

  /** Assigns the batch's values as they were decoded, and returns true. */
  boolean fillVector(ColumnVector vector) {
    vector.words = values;
    vector.nulls = hasNulls ? nulls : null;
    return true;
  }

  /** Returns whether no value needs more than {@code bitCount} bits besides its sign. */
  boolean fitsBits(int rowCount, int bitCount, boolean allowsNegatives) {
    long[] words = hoistNullCheck(values);
    long bias = allowsNegatives ? 1L << bitCount : 0;
    long bits = 0;
    for (int row = 0; row < rowCount; row++) {
      bits |= words[row] + bias;
    }
    return bits >>> (allowsNegatives ? bitCount + 1 : bitCount) == 0;
  }

  void checkChunkEnd() throws IOException {
    InvalidParquetException.check(!pages.findEntries(), "it has more rows than its row group");
  }

  void readRows(int rowCount) throws IOException {
    int valueCount = leaf.repetitionLevel == 0 ? readFlatRows(rowCount) : readLists(rowCount);
    textDictionary = leaf.repetitionLevel == 0 ? pages.findTextDictionary() : null;
    isValidUtf8 =
        textDictionary != null
            || (pages.checksUtf8 && PageSequence.areValidUtf8(bytes, values, valueCount));
    hasNulls = valueCount < entryCount;
    if (hasNulls) {
      moveValuesToSlots(valueCount);
    }
  }

  /** Takes a batch that another format has decoded, in place of {@link #readRows}. */
  void adoptValues(long[] newValues, byte[] newBytes, boolean @Nullable [] newNulls, int count) {
    values = newValues;
    bytes = newBytes;
    hasNulls = newNulls != null;
    nulls = newNulls != null ? newNulls : nulls;
    isValidUtf8 = pages.checksUtf8 && PageSequence.areValidUtf8(bytes, values, count);
  }

  private int readFlatRows(int rowCount) {
    int valueCount = rowCount;
    entryCount = 0;
    if (leaf.definitionLevel > 0
        && !pages.definitionLevels.trySkipRepeated(leaf.definitionLevel, rowCount)) {
      valueCount = readDefinitionLevels(rowCount);
    }
    pages.remainingCount -= rowCount;
    if (valueCount > 0) {
      ValueDecoder decoder = pages.getValueDecoder();
      decoder.decodeValues(values, 0, valueCount);
      bytes = decoder.bytes;
    }
    return valueCount;
  }

  private int readLists(int rowCount) throws IOException {
    entryCount = 0;
    bytes = isBinary ? new byte[ChunkReader.PADDING_BYTES] : bytes;
    copiedBytes = 0;
    int valueCount = 0;
    int startedRowCount = 0;
    while (pages.findEntries()) {
      fillLookahead();
      InvalidParquetException.check(
          entryCount > 0 || lookahead[lookaheadStart] == 0, "a row starts inside a list");
      int end = lookaheadStart;
      for (; end < lookaheadEnd && (lookahead[end] != 0 || startedRowCount < rowCount); end++) {
        startedRowCount += lookahead[end] == 0 ? 1 : 0;
      }
      valueCount += appendEntries(end - lookaheadStart, valueCount);
      if (end < lookaheadEnd) {
        break;
      }
    }
    checkRowCount(startedRowCount == rowCount);
    return valueCount;
  }

  private void fillLookahead() {
    if (lookaheadStart == lookaheadEnd) {
      lookaheadStart = 0;
      lookaheadEnd = Math.min(lookahead.length, pages.remainingCount);
      pages.repetitionLevels.decodeValues(lookahead, 0, lookaheadEnd);
    }
  }

  /** Takes {@code count} entries from the lookahead; returns how many of them have values. */
  private int appendEntries(int count, int valueStart) {
    if (entryCount + count > values.length) {
      int capacity = Math.multiplyExact(2, entryCount + count);
      values = Arrays.copyOf(values, capacity);
      definitionLevels = Arrays.copyOf(definitionLevels, capacity);
      repetitionLevels = Arrays.copyOf(repetitionLevels, capacity);
      nulls = new boolean[capacity];
    }
    System.arraycopy(lookahead, lookaheadStart, repetitionLevels, entryCount, count);
    lookaheadStart += count;
    boolean isWholeBatch = entryCount == 0 && lookaheadStart < lookaheadEnd;
    pages.remainingCount -= count;
    int valueCount = readDefinitionLevels(count);
    if (valueCount > 0) {
      ValueDecoder decoder = pages.getValueDecoder();
      decoder.decodeValues(values, valueStart, valueCount);
      if (isWholeBatch) {
        bytes = decoder.bytes;
      } else if (isBinary) {
        copyValues(decoder.bytes, valueStart, valueStart + valueCount);
      }
    }
    return valueCount;
  }

  /** A row may span pages, so its batch holds its own copy of binary values. */
  private void copyValues(byte[] source, int start, int end) {
    for (int index = start; index < end; index++) {
      int length = DeltaPrefixDecoder.getLength(values[index]);
      if (bytes.length - copiedBytes < length) {
        bytes = Arrays.copyOf(bytes, Math.multiplyExact(2, copiedBytes + length));
      }
      System.arraycopy(source, ByteRange.getStart(values[index]), bytes, copiedBytes, length);
      values[index] = ByteRange.of(copiedBytes, copiedBytes + length);
      copiedBytes += length;
    }
  }

  /** Appends {@code count} entries; returns how many of them have values. */
  private int readDefinitionLevels(int count) {
    pages.definitionLevels.decodeValues(definitionLevels, entryCount, count);
    long[] levels = hoistNullCheck(definitionLevels);
    long maxLevel = leaf.definitionLevel;
    long differences = 0;
    int valueCount = 0;
    // Nulls are unpredictable, so no branch depends on them.
    for (int index = entryCount, end = entryCount + count; index < end; index++) {
      differences |= maxLevel - levels[index];
      valueCount += (int) ((maxLevel - 1 - levels[index]) >>> 63);
    }
    InvalidParquetException.check(differences >= 0, "a page has an invalid level");
    entryCount += count;
    return valueCount;
  }

  private void moveValuesToSlots(int valueCount) {
    long[] levels = hoistNullCheck(definitionLevels);
    boolean[] isNull = hoistNullCheck(nulls);
    int elementLevel = leaf.elementLevel;
    int valueLevel = leaf.definitionLevel;
    int slotCount = 0;
    for (int entry = 0, end = entryCount; entry < end; entry++) {
      if (levels[entry] >= elementLevel) {
        isNull[slotCount++] = levels[entry] < valueLevel;
      }
    }
    long[] slots = hoistNullCheck(values);
    for (int slot = slotCount - 1; valueCount > 0 && slot >= valueCount; slot--) {
      slots[slot] = slots[valueCount - 1];
      valueCount -= isNull[slot] ? 0 : 1;
    }
  }

  private static void checkRowCount(boolean hasEnoughRows) {
    InvalidParquetException.check(hasEnoughRows, "it has fewer rows than its row group");
  }
}
