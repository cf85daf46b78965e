package dev.millrace.shuffle.merge;

import dev.millrace.format.record.TaskFailure;
import dev.millrace.shuffle.memory.TaskMemory;
import dev.millrace.shuffle.scratch.ScratchSpace;
import dev.millrace.shuffle.segment.PartitionRange;
import dev.millrace.shuffle.segment.SegmentEncoding;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RunStore} of each partition of a range, while they are being filled. They share the
 * slot's memory: when it is full, the one that holds the most is spilled, so that spills are few
 * and long. Thread-safe.
 *
 * <p>Small runs are queued, and one thread adds a batch of them while the others continue, because
 * handing over a lock costs about as much as adding one.
 */
final class SharedRunStore implements AutoCloseable {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** A thread waits for the one that adds runs if this many batches are queued. */
  private static final int MAX_QUEUED_BATCH_COUNT = 4;

  private final TaskMemory memory;
  private final long batchBytes;
  private final Queue<SortedRun> queue = new ConcurrentLinkedQueue<>();
  private final Queue<Integer> droppedPartitions = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Guards the fields below, and removal from the queues. */
  private final ReentrantLock lock = new ReentrantLock();

  private final LinkedHashMap<Integer, RunStore> storesByPartition = new LinkedHashMap<>();
  private long reservedCursorBytes;
  private long lentBytes;

  /** Once a partition has been taken, all runs have arrived and a spill would gain nothing. */
  private boolean isComplete;

  /** A failed update may have lost runs, so all later ones throw its failure. */
  private @Nullable Throwable failure;

  SharedRunStore(
      TaskMemory memory, ScratchSpace scratch, SegmentEncoding encoding, PartitionRange range) {
    this.memory = memory;
    batchBytes =
        Math.min(MAX_BATCH_BYTES, memory.getMergeBudgetBytes() / 4 / MAX_QUEUED_BATCH_COUNT);
    long maxTinyBytes = memory.getMergeBudgetBytes() / 4 / range.count();
    for (int partition = range.first(); partition < range.getEnd(); partition++) {
      storesByPartition.put(partition, new RunStore(memory, scratch, encoding, maxTinyBytes));
    }
  }

  /**
   * Takes ownership of a run without blocking. It must not be called after {@link #close}. A batch
   * counts the cursors too, because a short compressed run needs a whole block to be merged.
   */
  void enqueueRun(SortedRun run) {
    queue.add(run);
    queuedBytes.addAndGet(
        run instanceof MemoryRun small && small.pooledPageCount() == 0
            ? small.getHeapBytes() + small.getCursorBytes()
            : batchBytes);
  }

  /** Makes the next update free the runs of {@code partition}. Never blocks. */
  void dropPartition(int partition) {
    droppedPartitions.add(partition);
  }

  /**
   * Adds the queued runs if they fill a batch. Call it after {@link #enqueueRun}. The reducer may
   * have consumed them and closed this store in between, which is no failure.
   */
  void addFullBatch() {
    if (queuedBytes.get() < batchBytes * (lock.isLocked() ? MAX_QUEUED_BATCH_COUNT : 1)) {
      return;
    }
    lock.lock();
    try {
      if (!queue.isEmpty()) {
        updateRuns(() -> true);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns pages for {@code length} bytes, which the caller then owns, or an empty list. */
  List<byte[]> acquirePages(long length, boolean maySpill) {
    return updateRuns(
        () -> {
          List<byte[]> pages;
          do {
            pages = memory.tryAcquirePages(length);
          } while (pages.isEmpty() && maySpill && trySpill());
          return pages;
        });
  }

  /** Like {@link TaskMemory#tryReserveBytes}, but spills to make room. */
  boolean tryReserveBytes(long byteCount) {
    return memory.tryReserveBytes(byteCount)
        || updateRuns(
            () -> {
              while (!memory.tryReserveBytes(byteCount)) {
                if (!trySpill()) {
                  return false;
                }
              }
              return true;
            });
  }

  /** Leaves {@link TaskMemory#getLendableBytes} unused until a partition is taken, by spilling. */
  void lendMemory() {
    updateRuns(
        () -> {
          if (lentBytes == 0 && !isComplete) {
            long byteCount = memory.getLendableBytes();
            if (!tryReserveBytes(byteCount)) {
              memory.reserveBytes(byteCount); // Transfers in progress hold the excess.
            }
            lentBytes = byteCount;
          }
          return true;
        });
  }

  /** Decodes a run of the first partition. It yields to transfers that wait for the store. */
  boolean tryDecodeRun() {
    return !lock.hasQueuedThreads()
        && updateRuns(
            () ->
                !storesByPartition.isEmpty()
                    && storesByPartition.firstEntry().getValue().tryDecodeRun());
  }

  /** Passes the runs of {@code partition} to the caller. All runs must have been enqueued. */
  RunStore takePartition(int partition) {
    lock.lock();
    try {
      isComplete = true;
      reclaimMemory();
      return updateRuns(() -> Optional.ofNullable(storesByPartition.remove(partition)))
          .orElseThrow(SharedRunStore::createEndedFailure);
    } finally {
      lock.unlock();
    }
  }

  /** Frees a run that the store does not contain. */
  void discardRun(SortedRun run) {
    switch (run) {
      case MemoryRun memoryRun -> memoryRun.releasePages(memory);
      case FileRun fileRun -> fileRun.deleteFile();
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      failure = createEndedFailure();
      while (!queue.isEmpty()) {
        discardRun(queue.remove());
      }
      storesByPartition.values().forEach(RunStore::close);
      storesByPartition.clear();
      reclaimMemory();
      updateCursorReservation();
    } finally {
      lock.unlock();
    }
  }

  static TaskFailure createEndedFailure() {
    return new TaskFailure(TaskFailure.Kind.CANCELLED, "The reduce attempt has ended");
  }

  /** Adds the queued runs, and then applies {@code update}. */
  private <T> T updateRuns(Supplier<T> update) {
    lock.lock();
    try {
      switch (failure) {
        case RuntimeException earlier -> throw earlier;
        case Error earlier -> throw earlier;
        case null, default -> addQueuedRuns();
      }
      return update.get();
    } catch (RuntimeException | Error e) {
      failure = e;
      throw e;
    } finally {
      lock.unlock();
    }
  }

  private void reclaimMemory() {
    memory.releaseBytes(lentBytes);
    lentBytes = 0;
  }

  private void addQueuedRuns() {
    while (!droppedPartitions.isEmpty()) {
      RunStore dropped = storesByPartition.remove(droppedPartitions.remove());
      if (dropped != null) {
        dropped.close();
      }
    }
    queuedBytes.set(0);
    for (int count = queue.size(); count > 0; count--) {
      SortedRun run = queue.remove();
      RunStore store = storesByPartition.get(run.identity().partition());
      if (store == null) {
        discardRun(run);
      } else {
        store.addRun(run);
      }
    }
    updateCursorReservation();
    // A little excess is tolerated, or the run that takes the last page would force a spill.
    long limitBytes = memory.getRecordBudgetBytes() + memory.getMergeBudgetBytes() / 8;
    while (memory.getReservedBytes() > limitBytes && trySpill()) {}
  }

  /** Spills the partition with the most bytes in memory, and returns false if none has any. */
  private boolean trySpill() {
    Optional<RunStore> largest =
        storesByPartition.values().stream()
            .filter(store -> !isComplete && store.getSpillableBytes() > 0)
            .max(Comparator.comparingLong(RunStore::getSpillableBytes));
    largest.ifPresent(RunStore::spillMemoryRuns);
    updateCursorReservation();
    return largest.isPresent();
  }

  /** One partition is merged at a time, and half of the merge budget is for its cursors. */
  private void updateCursorReservation() {
    long excessBytes = 0;
    for (RunStore store : storesByPartition.values()) {
      excessBytes =
          Math.max(excessBytes, store.getCursorBytes() - memory.getMergeBudgetBytes() / 2);
    }
    if (excessBytes > reservedCursorBytes) {
      memory.reserveBytes(excessBytes - reservedCursorBytes);
    } else {
      memory.releaseBytes(reservedCursorBytes - excessBytes);
    }
    reservedCursorBytes = excessBytes;
  }
}
