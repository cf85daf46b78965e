package dev.millrace.shuffle.sort;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Sorts key entries, keeping equal keys in order of insertion.
 *
 * <p>Each element is one long: a normalized prefix above an entry index. One round sorts a range by
 * its prefixes, and each run of equal prefixes gets another round with prefixes of its own. Keys
 * are prefetched or read in loops whose loads are independent, so their cache misses overlap. Ties
 * are resolved from first to last, so a reader can follow the sort while they are in the cache.
 */
final class KeySorter {
  /** Set in an element of the order if its key equals that of the element before it. */
  static final int DUPLICATE_FLAG = Integer.MIN_VALUE;

  /** Longer runs of ties are queued. Every round shrinks a run, so this bounds the stack depth. */
  private static final int MAX_RECURSIVE_COUNT = 128;

  private static final int PREFETCH_COUNT = KeyEntries.MAX_PREFETCH_COUNT;

  /** Comparing so few keys costs less than computing their prefixes. */
  private static final int MAX_COMPARED_COUNT = 6;

  /**
   * Elements that are sorted by the prefixes of the window at {@code depth}.
   *
   * @param isExact whether equal prefixes mean equal windows
   */
  private record Range(int start, int end, int depth, boolean isExact) {}

  private final KeyEntries entries;
  private final PrefixExtractor prefixes;
  private final RadixSorter radixSorter = new RadixSorter();
  private final ArrayDeque<Range> pendingRanges = new ArrayDeque<>();
  private final int[] blockEntries = new int[PREFETCH_COUNT + 1];
  private long[] elements = new long[0];
  private int[] order = new int[0];
  private int indexBits;

  KeySorter(KeyEntries entries) {
    this.entries = entries;
    this.prefixes = new PrefixExtractor(entries);
  }

  /** Returns an array that starts with the flagged entry indexes in sorted order. */
  int[] sortEntries() {
    startSort();
    while (!pendingRanges.isEmpty()) {
      continueSort();
    }
    if (order.length < entries.getCount()) {
      order = new int[elements.length];
    }
    extractOrder(entries.getCount());
    return order;
  }

  /** Sorts the entries by their first prefixes. {@link #continueSort} does the rest. */
  void startSort() {
    int count = entries.getCount();
    if (elements.length < count) {
      elements = new long[count + count / 8];
    }
    indexBits =
        Integer.SIZE
            - Integer.numberOfLeadingZeros(count == 0 ? 0 : entries.getEntryIndex(count - 1));
    initializeElements(count);
    pendingRanges.clear();
    if (count > 1) {
      queueRange(sortRange(0, count, 0, false));
    }
  }

  /** Resolves some ties, and returns the position up to which the order is final. */
  int continueSort() {
    if (!pendingRanges.isEmpty()) {
      Range range = pendingRanges.removeLast();
      int blockEnd = Math.min(range.end() - 1, range.start() + PREFETCH_COUNT);
      prefetchTies(range.start(), blockEnd);
      resolveTies(range, blockEnd);
    }
    return pendingRanges.isEmpty() ? entries.getCount() : pendingRanges.getLast().start();
  }

  /** Stores the entry addresses of a final part of the order, with {@link #DUPLICATE_FLAG}. */
  void copyAddresses(int start, int end, int[] target) {
    for (int position = start; position < end; position++) {
      target[position - start] =
          entries.getAddress(getEntryIndex(position))
              | ((int) (elements[position] >>> 32) & DUPLICATE_FLAG);
    }
  }

  private void queueRange(@Nullable Range range) {
    if (range != null) {
      pendingRanges.add(range);
    }
  }

  private void initializeElements(int count) {
    for (int index = 0; index < count; index++) {
      elements[index] = entries.getEntryIndex(index);
    }
  }

  private void extractOrder(int count) {
    for (int position = 0; position < count; position++) {
      order[position] =
          getEntryIndex(position) | ((int) (elements[position] >>> 32) & DUPLICATE_FLAG);
    }
  }

  /**
   * Runs one round on keys that are equal in their first {@code depth} bytes and, if {@code
   * isWindowEqual}, in the window there. Returns null if no ties remain.
   */
  private @Nullable Range sortRange(int start, int end, int depth, boolean isWindowEqual) {
    while (true) {
      if (isWindowEqual) {
        depth += PrefixExtractor.WINDOW_BYTES;
        if (entries.getSortKeyLength(getEntryIndex(start)) <= depth) {
          markDuplicates(start, end);
          return null;
        }
      }
      if (end - start <= MAX_COMPARED_COUNT) {
        sortByComparison(start, end, depth);
        return null;
      }
      if (isWindowEqual) {
        depth += countSharedBytes(start, end, depth);
      }
      int varyingBits = prefixes.storePrefixes(elements, start, end, indexBits, depth);
      if (varyingBits > 0) {
        int prefixBits = Math.min(varyingBits, Long.SIZE - 1 - indexBits);
        radixSorter.sortRange(elements, start, end, indexBits, indexBits + prefixBits);
        return new Range(start, end, depth, prefixBits == varyingBits);
      }
      isWindowEqual = true;
    }
  }

  private void sortByComparison(int start, int end, int depth) {
    for (int index = start + 1; index < end; index++) {
      int entryIndex = getEntryIndex(index);
      int position = index;
      int comparison;
      while ((comparison = entries.compareKeys(getEntryIndex(position - 1), entryIndex, depth))
          > 0) {
        elements[position] = elements[position - 1];
        if (--position == start) {
          break;
        }
      }
      elements[position] = comparison == 0 ? Long.MIN_VALUE | entryIndex : entryIndex;
    }
  }

  /** Returns a number of bytes after {@code depth} that all keys of a range have in common. */
  private int countSharedBytes(int start, int end, int depth) {
    int firstEntry = getEntryIndex(start);
    int sharedLength = entries.getSortKeyLength(firstEntry) - depth;
    for (int blockStart = start + 1; blockStart < end; blockStart += PREFETCH_COUNT) {
      int count = Math.min(PREFETCH_COUNT, end - blockStart);
      for (int index = 0; index < count; index++) {
        blockEntries[index] = getEntryIndex(blockStart + index);
      }
      entries.prefetchEntries(blockEntries, 0, count);
      for (int index = 0; index < count; index++) {
        sharedLength =
            entries.countSharedBytes(firstEntry, blockEntries[index], depth, sharedLength);
        if (sharedLength < PrefixExtractor.WINDOW_BYTES) {
          return 0; // The next window has varying bits, so finishing this pass would save none.
        }
      }
    }
    return sharedLength;
  }

  /**
   * Sorts the runs of ties that begin before {@code blockEnd}, up to the first long one. It queues
   * the rest of {@code range}, and then the ties within that long run.
   */
  private void resolveTies(Range range, int blockEnd) {
    int end = range.end();
    int position = range.start();
    Range longRun = null;
    while (position < blockEnd && longRun == null) {
      int runStart = position++;
      while (position < end && (elements[position] ^ elements[runStart]) >>> indexBits == 0) {
        position++;
      }
      if (position - runStart > 1) {
        Range run = sortRange(runStart, position, range.depth(), range.isExact());
        if (position - runStart > MAX_RECURSIVE_COUNT) {
          longRun = run;
        } else if (run != null) {
          resolveTies(run, position - 1);
        }
      }
    }
    if (position < end - 1) {
      pendingRanges.add(new Range(position, end, range.depth(), range.isExact()));
    }
    queueRange(longRun);
  }

  private void prefetchTies(int start, int end) {
    int tiedCount = 0;
    int tiesWithPrevious = 0;
    for (int position = start; position < end; position++) {
      long difference = (elements[position] ^ elements[position + 1]) >>> indexBits;
      int tiesWithNext = (int) ((difference - 1) >>> 63);
      blockEntries[tiedCount] = getEntryIndex(position);
      tiedCount += tiesWithPrevious | tiesWithNext;
      tiesWithPrevious = tiesWithNext;
    }
    entries.prefetchEntries(blockEntries, 0, tiedCount);
  }

  private void markDuplicates(int start, int end) {
    for (int position = start + 1; position < end; position++) {
      elements[position] |= Long.MIN_VALUE;
    }
  }

  private int getEntryIndex(int position) {
    return (int) elements[position] & ((1 << indexBits) - 1);
  }
}
