package dev.millrace.runtime.javajob;

import dev.millrace.format.record.ContentHash;
import dev.millrace.format.record.Loops;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.stage.ResultReader;
import dev.millrace.table.pipeline.StageLayout;
import dev.millrace.table.pipeline.StageSizing;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the keys of a join's left source, in which a key's bits lie in one word. It
 * depends only on the stage's settings, so every attempt of a map drops the same records. The tasks
 * of a JVM share one instance.
 */
final class KeyFilter {
  private static final long POLL_NANOS = 1_000_000;
  private static final Map<StageLayout.Result, WeakReference<KeyFilter>> FILTERS = new HashMap<>();

  private final ReentrantLock lock = new ReentrantLock();
  private long[] words = {};

  /** Returns the filter of the task's stage, or null if the stage was planned without one. */
  static @Nullable KeyFilter loadFilter(TaskContext context) {
    Map<String, String> settings = context.getStage().settings().values();
    int wordCount = StageSizing.getFilterWordCount(settings);
    if (wordCount == 0) {
      return null;
    }
    String stageName = context.getStage().findLeftStage().orElseThrow();
    KeyFilter filter = getInstance(StageLayout.findLookup(settings, stageName).orElseThrow());
    while (!filter.lock.tryLock()) {
      context.checkCancelled();
      context.reportProgress(); // The task that holds the lock has its own timeout.
      LockSupport.parkNanos(POLL_NANOS);
    }
    try {
      if (filter.words.length == 0) {
        filter.words = addKeys(context, stageName, new long[wordCount]);
      }
    } finally {
      filter.lock.unlock();
    }
    return filter;
  }

  /** Returns for each record the bits of its key that are not set: none for a left key. */
  long[] findMissingBits(RecordBatch batch) {
    long[] hashes = hashKeys(batch.getBytes(), batch.getOffsets(), batch.getRecordCount());
    long[] bits = loadWords(hashes, words);
    for (int index = 0; index < hashes.length; index++) {
      bits[index] = getMask(hashes[index]) & ~bits[index];
    }
    return bits;
  }

  /** The loop is short, so that many of its cache misses overlap. */
  private static long[] loadWords(long[] hashes, long[] words) {
    Loops.hoistNullCheck(words);
    long[] loaded = new long[hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      loaded[index] = words[getWordIndex(hashes[index], words)];
    }
    return loaded;
  }

  private static synchronized KeyFilter getInstance(StageLayout.Result result) {
    FILTERS.values().removeIf(reference -> reference.refersTo(null));
    KeyFilter filter = FILTERS.getOrDefault(result, new WeakReference<>(null)).get();
    if (filter == null) {
      filter = new KeyFilter();
      FILTERS.put(result, new WeakReference<>(filter));
    }
    return filter;
  }

  private static long[] addKeys(TaskContext context, String stageName, long[] words) {
    ResultReader.readLookup(
        context,
        stageName,
        block -> {
          for (long hash : hashKeys(block.bytes(), block.offsets(), block.recordCount())) {
            words[getWordIndex(hash, words)] |= getMask(hash);
          }
        });
    return words;
  }

  private static long[] hashKeys(byte[] bytes, int[] offsets, int recordCount) {
    long[] hashes = new long[recordCount];
    for (int index = 0; index < recordCount; index++) {
      int offset = offsets[2 * index];
      hashes[index] = ContentHash.hashBytes(bytes, offset, offsets[2 * index + 1] - offset);
    }
    return hashes;
  }

  private static int getWordIndex(long hash, long[] words) {
    return (int) (((hash >>> 32) * words.length) >>> 32);
  }

  private static long getMask(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
