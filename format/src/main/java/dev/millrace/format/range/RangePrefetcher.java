package dev.millrace.format.range;

import dev.millrace.storage.DeleteFile;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.ObjectStore;
import dev.millrace.storage.TableFile;
import dev.millrace.storage.replica.ReplicaThreads;
import dev.millrace.table.manifest.InputSplit;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Opens a split's ranges in order. On S3, where each request takes tens of milliseconds, it starts
 * on the next ones while the task reads the current one. For one thread.
 */
final class RangePrefetcher<T> implements AutoCloseable {
  private static final int MAX_AHEAD_RANGE_COUNT = 8;

  /** Applies to the ranges between the current one and the last that is started. */
  private static final long MAX_AHEAD_BYTES = 16 << 20;

  /** Only a part of a larger delete file may concern one data file. */
  private static final long MAX_DELETE_FILE_BYTES = 2 << 20;

  private static final int MAX_DELETE_FILE_COUNT = 16;

  private static final Executor THREADS = ReplicaThreads.createPool("range-opener");

  private final ObjectStore storage;
  private final List<InputSplit.Range> ranges;
  private final RangeSequence.Opener<T> opener;
  private final Predicate<InputSplit.Range> opensOnAnyThread;
  private final Map<Integer, CompletableFuture<RangeSource<T>>> readersByIndex = new HashMap<>();
  private final NavigableMap<Integer, List<Runnable>> releasersByIndex = new TreeMap<>();
  private int unstartedIndex;

  RangePrefetcher(
      ObjectStore storage,
      List<InputSplit.Range> ranges,
      RangeSequence.Opener<T> opener,
      Predicate<InputSplit.Range> opensOnAnyThread) {
    this.storage = storage;
    this.ranges = ranges;
    this.opener = opener;
    this.opensOnAnyThread = opensOnAnyThread;
  }

  /** Opens a range that is not empty. Its failure is reported only now, as without prefetching. */
  RangeSource<T> openRange(int index) throws IOException {
    releaseFiles(index);
    if (index >= unstartedIndex) {
      prefetchDeleteFiles(index);
    }
    int endIndex = Math.min(ranges.size(), index + 1 + MAX_AHEAD_RANGE_COUNT);
    long aheadBytes = 0;
    for (int next = index + 1; next < endIndex && aheadBytes < MAX_AHEAD_BYTES; next++) {
      if (next >= unstartedIndex) {
        startRange(next);
        unstartedIndex = next + 1;
      }
      aheadBytes += ranges.get(next).length();
    }
    return readersByIndex.containsKey(index)
        ? awaitReader(index)
        : opener.openRange(ranges.get(index));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The failure of an unread range does not matter.
  public void close() {
    releaseFiles(ranges.size());
    readersByIndex.values().forEach(future -> future.thenAccept(RangePrefetcher::closeUnread));
    readersByIndex.clear();
  }

  private void startRange(int index) throws IOException {
    InputSplit.Range range = ranges.get(index);
    if (range.length() == 0 || !range.file().path().isS3()) {
      return;
    }
    prefetchDeleteFiles(index);
    if (opensOnAnyThread.test(range)) {
      var reader = new CompletableFuture<RangeSource<T>>();
      readersByIndex.put(index, reader);
      THREADS.execute(
          () -> {
            try {
              reader.complete(opener.openRange(range));
            } catch (IOException | RuntimeException | Error e) {
              reader.completeExceptionally(e);
            }
          });
    } else if (range.length() == range.file().length()) {
      prefetchFile(index, range.file());
    }
  }

  /** A reader would otherwise wait for each one's footer and then for its columns, in turn. */
  private void prefetchDeleteFiles(int index) throws IOException {
    TableFile table = ranges.get(index).file().tableFile();
    for (DeleteFile deletes : table == null ? List.<DeleteFile>of() : table.deleteFiles()) {
      if (deletes.file().length() <= MAX_DELETE_FILE_BYTES
          && releasersByIndex.getOrDefault(index, List.of()).size() < MAX_DELETE_FILE_COUNT) {
        prefetchFile(index, deletes.file());
      }
    }
  }

  private void prefetchFile(int index, InputFile file) throws IOException {
    releasersByIndex.computeIfAbsent(index, _ -> new ArrayList<>()).add(storage.prefetchFile(file));
  }

  private void releaseFiles(int endIndex) {
    Map<Integer, List<Runnable>> finished = releasersByIndex.headMap(endIndex);
    finished.values().forEach(releasers -> releasers.forEach(Runnable::run));
    finished.clear();
  }

  @SuppressWarnings("NullAway") // The caller has found the key.
  private RangeSource<T> awaitReader(int index) throws IOException {
    try {
      RangeSource<T> reader = readersByIndex.get(index).get();
      readersByIndex.remove(index);
      return reader;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(
          "interrupted while opening " + ranges.get(index).file().path());
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }

  private static void closeUnread(RangeSource<?> reader) {
    try {
      reader.close();
    } catch (IOException _) {
      // The task has ended without its records.
    }
  }
}
