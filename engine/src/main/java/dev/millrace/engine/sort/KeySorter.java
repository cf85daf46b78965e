package dev.millrace.engine.sort;

import java.util.Arrays;

/** Sorts key entries, keeping equal keys in order of insertion. */
final class KeySorter {
  /** Set in an element of the order if its key equals that of the element before it. */
  static final int DUPLICATE_FLAG = Integer.MIN_VALUE;

  private final KeyEntries entries;
  private int[] order = new int[0];
  private int[] buffer = new int[0];

  KeySorter(KeyEntries entries) {
    this.entries = entries;
  }

  /** Returns an array that starts with the flagged entry indexes in sorted order. */
  int[] sortEntries() {
    int count = entries.getCount();
    if (order.length < count) {
      order = new int[count];
      buffer = new int[count];
    }
    for (int index = 0; index < count; index++) {
      order[index] = index;
      buffer[index] = index;
    }
    sortRange(buffer, order, 0, count);
    for (int index = count - 1; index > 0; index--) {
      if (compareEntries(order[index - 1], order[index]) == 0) {
        order[index] |= DUPLICATE_FLAG;
      }
    }
    return order;
  }

  private void sortRange(int[] source, int[] target, int start, int end) {
    if (end - start < 2) {
      return;
    }
    int middle = (start + end) >>> 1;
    sortRange(/* source= */ target, /* target= */ source, start, middle);
    sortRange(/* source= */ target, /* target= */ source, middle, end);
    int left = start;
    int right = middle;
    for (int index = start; index < end; index++) {
      boolean takesLeft =
          right == end || (left < middle && compareEntries(source[left], source[right]) <= 0);
      target[index] = takesLeft ? source[left++] : source[right++];
    }
  }

  private int compareEntries(int leftIndex, int rightIndex) {
    int leftAddress = entries.getAddress(leftIndex);
    int rightAddress = entries.getAddress(rightIndex);
    byte[] left = entries.arena.getPage(leftAddress);
    byte[] right = entries.arena.getPage(rightAddress);
    int leftOffset = PageArena.getOffset(leftAddress);
    int rightOffset = PageArena.getOffset(rightAddress);
    int leftStart = leftOffset + KeyEntries.SORT_KEY_OFFSET;
    int rightStart = rightOffset + KeyEntries.SORT_KEY_OFFSET;
    return Arrays.compareUnsigned(
        left,
        leftStart,
        leftStart + KeyEntries.getSortKeyLength(left, leftOffset),
        right,
        rightStart,
        rightStart + KeyEntries.getSortKeyLength(right, rightOffset));
  }
}
