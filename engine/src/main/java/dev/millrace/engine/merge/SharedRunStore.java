package dev.millrace.engine.merge;

import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.scratch.ScratchSpace;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link RunStore} thread-safe. Small runs are queued, and one thread adds a batch of them
 * while the others continue, because handing over a lock costs about as much as adding one.
 */
final class SharedRunStore implements AutoCloseable {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** A thread waits for the one that adds runs if this many batches are queued. */
  private static final int MAX_QUEUED_BATCH_COUNT = 4;

  private final TaskMemory memory;
  private final ScratchSpace scratch;
  private final long batchBytes;
  private final Queue<SortedRun> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Guards the fields below, and removal from the queue. */
  private final ReentrantLock lock = new ReentrantLock();

  private final RunStore runs;

  /** A failed update may have lost runs, so all later ones throw its failure. */
  private @Nullable Throwable failure;

  SharedRunStore(RunStore runs, TaskMemory memory, ScratchSpace scratch) {
    this.runs = runs;
    this.memory = memory;
    this.scratch = scratch;
    batchBytes =
        Math.min(MAX_BATCH_BYTES, memory.getMergeBudgetBytes() / 4 / MAX_QUEUED_BATCH_COUNT);
  }

  /** Takes ownership of a run without blocking. It must not be called after {@link #close}. */
  void enqueueRun(SortedRun run) {
    queue.add(run);
    queuedBytes.addAndGet(
        run instanceof MemoryRun small && small.pooledPageCount() == 0
            ? small.getHeapBytes()
            : batchBytes);
  }

  /** Adds the queued runs if they fill a batch. Call it after each {@link #enqueueRun}. */
  void addFullBatch() {
    if (queuedBytes.get() >= batchBytes * (lock.isLocked() ? MAX_QUEUED_BATCH_COUNT : 1)) {
      updateRuns(() -> true);
    }
  }

  /** See {@link RunStore#acquirePages}. */
  List<byte[]> acquirePages(long length, boolean maySpill) {
    return updateRuns(() -> runs.acquirePages(length, maySpill));
  }

  /** See {@link RunStore#tryDecodeRun}. It yields to transfers that wait for the store. */
  boolean tryDecodeRun() {
    return !lock.hasQueuedThreads() && updateRuns(runs::tryDecodeRun);
  }

  MergedRecords mergeAll() {
    return updateRuns(runs::mergeAll);
  }

  /** Frees a run that the store does not contain. */
  void discardRun(SortedRun run) {
    switch (run) {
      case MemoryRun memoryRun -> memoryRun.releasePages(memory);
      case FileRun fileRun -> fileRun.deleteFile(scratch);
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
      runs.close();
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

  private void addQueuedRuns() {
    queuedBytes.set(0);
    for (int count = queue.size(); count > 0; count--) {
      runs.addRun(queue.remove());
    }
  }
}
