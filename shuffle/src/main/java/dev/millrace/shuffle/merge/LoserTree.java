package dev.millrace.shuffle.merge;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.shuffle.segment.RecordCursor;

/**
 * A tournament of cursors, ordered by key and then by source index, that uses offset-value codes.
 *
 * <p>A key is a sequence of 7-byte columns. Its code, relative to a smaller key, holds the index of
 * the first column in which they differ and the key's value in that column. Each node keeps its
 * loser's code relative to the key that beat it, so all codes on the winner's path are relative to
 * the winner. So is the code of the next key of the winner's cursor, which the segment's prefix
 * compression supplies without a comparison. Codes with the same base compare as their keys do, and
 * the greater stays valid relative to the smaller key; only equal codes need the keys' bytes.
 */
public final class LoserTree {
  private static final int COLUMN_BYTES = 7;

  // From the top, a code is the inverted column index and the column's bytes, padded with zeros.
  private static final int COLUMN_INDEX_SHIFT = COLUMN_BYTES * Byte.SIZE;
  private static final long MAX_INVERTED_INDEX = 126;

  /** This column and all later ones have one code, without bytes, so their keys are compared. */
  private static final int LAST_COLUMN_INDEX = 125;

  /** The code of a key that equals its base is its source index, which is less than any other. */
  private static final long MAX_DUPLICATE_CODE = Integer.MAX_VALUE;

  private static final long EXHAUSTED_CODE = Long.MAX_VALUE;

  private final RecordCursor[] cursors;

  /**
   * A power of two, so that all paths are equally long. Cursor i is the leaf {@code leafCount + i},
   * and node n has the children 2n and 2n + 1.
   */
  private final int leafCount;

  /** The code and the cursor index of the overall winner, and then of each inner node's loser. */
  private final long[] nodes;

  /** Advances each cursor to its first key. */
  LoserTree(RecordCursor[] cursors) {
    this.cursors = cursors;
    leafCount = Integer.highestOneBit(Math.max(1, 2 * cursors.length - 1));
    nodes = new long[2 * leafCount];
    buildSubtree(1);
  }

  public boolean isExhausted() {
    return nodes[0] == EXHAUSTED_CODE;
  }

  public RecordCursor getWinner() {
    return cursors[(int) nodes[1]];
  }

  /** Advances the winner to its next key; returns whether the new winner has the old one's key. */
  public boolean advanceWinner() {
    int index = (int) nodes[1];
    RecordCursor cursor = cursors[index];
    long code = cursor.nextKey() ? computeCode(cursor, cursor.getSharedLength()) : EXHAUSTED_CODE;
    playMatches(index, code, (leafCount + index) >>> 1, 0);
    return nodes[0] <= MAX_DUPLICATE_CODE;
  }

  /** Fills a subtree, and makes its winner the overall one. */
  private void buildSubtree(int node) {
    if (node >= leafCount) {
      nodes[1] = (long) node - leafCount;
      boolean hasKey = nodes[1] < cursors.length && getWinner().nextKey();
      nodes[0] = hasKey ? encodeColumn(getWinner(), 0) : EXHAUSTED_CODE;
      return;
    }
    buildSubtree(2 * node);
    System.arraycopy(nodes, 0, nodes, 2 * node, 2);
    buildSubtree(2 * node + 1);
    playMatches(nodes[1], nodes[0], node, node >>> 1);
  }

  /** Plays a cursor from {@code firstNode} up to, but excluding, {@code stopNode}. */
  private void playMatches(long index, long code, int firstNode, int stopNode) {
    long[] nodes = this.nodes;
    for (int node = firstNode; node > stopNode; node >>>= 1) {
      long otherIndex = nodes[2 * node + 1];
      long otherCode = nodes[2 * node];
      long difference = otherCode - code;
      if (difference == 0 && code != EXHAUSTED_CODE) {
        index = playTiedMatch(node, (int) index, code);
      } else {
        // Exchanges the two if the other is smaller. A branch here would be unpredictable.
        long exchangeMask = difference >> 63;
        long indexDifference = (index ^ otherIndex) & exchangeMask;
        nodes[2 * node + 1] = otherIndex ^ indexDifference;
        nodes[2 * node] = otherCode - (difference & exchangeMask);
        code += difference & exchangeMask;
        index ^= indexDifference;
      }
    }
    nodes[1] = index;
    nodes[0] = code;
  }

  /** Compares two keys with the same code, stores the loser and returns the winner's index. */
  private int playTiedMatch(int node, int index, long code) {
    int otherIndex = (int) nodes[2 * node + 1];
    RecordCursor cursor = cursors[index];
    RecordCursor other = cursors[otherIndex];
    byte[] key = cursor.getKeyBytes();
    byte[] otherKey = other.getKeyBytes();
    int minLength = Math.min(cursor.getKeyLength(), other.getKeyLength());
    int offset = (int) (MAX_INVERTED_INDEX - (code >>> COLUMN_INDEX_SHIFT)) * COLUMN_BYTES;
    int sharedLength =
        offset + ByteArrays.countSharedBytes(key, offset, otherKey, offset, minLength - offset);
    int comparison;
    if (sharedLength < minLength) {
      comparison = Byte.compareUnsigned(otherKey[sharedLength], key[sharedLength]);
    } else if (other.getKeyLength() != cursor.getKeyLength()) {
      comparison = other.getKeyLength() - cursor.getKeyLength();
    } else {
      comparison = other.getSourceIndex() - cursor.getSourceIndex();
    }
    int indexDifference = (index ^ otherIndex) & (comparison >> 31);
    int loserIndex = otherIndex ^ indexDifference;
    nodes[2 * node + 1] = loserIndex;
    nodes[2 * node] = computeCode(cursors[loserIndex], sharedLength);
    return index ^ indexDifference;
  }

  /** Returns the code of a key that shares {@code sharedLength} bytes with a base not above it. */
  private static long computeCode(RecordCursor cursor, int sharedLength) {
    long code = encodeColumn(cursor, sharedLength / COLUMN_BYTES);
    return sharedLength == cursor.getKeyLength() ? cursor.getSourceIndex() : code;
  }

  private static long encodeColumn(RecordCursor cursor, int columnIndex) {
    if (columnIndex >= LAST_COLUMN_INDEX) {
      return (MAX_INVERTED_INDEX - LAST_COLUMN_INDEX) << COLUMN_INDEX_SHIFT;
    }
    int offset = columnIndex * COLUMN_BYTES;
    int byteCount = Math.min(COLUMN_BYTES, cursor.getKeyLength() - offset);
    long bytes =
        Long.reverseBytes(ByteArrays.getMaskedWord(cursor.getKeyBytes(), offset, byteCount, 0));
    return (MAX_INVERTED_INDEX - columnIndex) << COLUMN_INDEX_SHIFT | bytes >>> Byte.SIZE;
  }
}
