package dev.millrace.format.parquet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps the pages that a predicate has decompressed for a job that reads the same columns. */
final class SharedPages {
  /** The job decompresses later pages again. */
  private static final int MAX_BYTES = 16 << 20;

  private final Map<Long, byte[]> pagesByOffset = new HashMap<>();
  private long freeBytes = MAX_BYTES;

  SharedPages(List<LeafReader> predicateLeaves, List<LeafReader> jobLeaves) {
    for (LeafReader first : predicateLeaves) {
      for (LeafReader second : jobLeaves) {
        if (first.leaf.equals(second.leaf)) {
          first.getChunkReader().sharedPages = this;
          second.getChunkReader().sharedPages = this;
        }
      }
    }
  }

  void offerPage(long fileOffset, byte[] page, int length) {
    if (length + ChunkReader.PADDING_BYTES <= freeBytes) {
      freeBytes -= length + ChunkReader.PADDING_BYTES;
      byte[] copy = BufferPool.takeBuffer(length + ChunkReader.PADDING_BYTES);
      System.arraycopy(page, 0, copy, 0, length);
      pagesByOffset.put(fileOffset, copy);
    }
  }

  void finishOffers() {
    freeBytes = 0;
  }

  /** Returns a padded array that the caller then owns. */
  byte @Nullable [] takePage(long fileOffset) {
    return pagesByOffset.remove(fileOffset);
  }
}
