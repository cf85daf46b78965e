package dev.millrace.worker.executor;

import dev.millrace.worker.core.ExecutorSize;
import dev.millrace.worker.process.ExecutorJvmOptions;
import java.util.BitSet;

/**
 * Keeps a shared heap within the task memory of the threads that hold buffers, because other
 * executors may be using the worker's other slots. Thread-safe.
 */
final class SharedHeapGuard {
  /** G1 needs the rest to copy objects, and has no limit on the time that it spends collecting. */
  private static final double USABLE_HEAP_FRACTION = 0.9;

  private final ExecutorSize size;
  private final BitSet holdingThreads = new BitSet();

  SharedHeapGuard(ExecutorSize size) {
    this.size = size;
  }

  synchronized void addThread(int threadIndex) {
    holdingThreads.set(threadIndex);
  }

  /**
   * Notes that a thread has dropped its buffers, and returns whether it was the last. A full
   * collection stops all tasks, so until then it runs only if the heap is too large.
   */
  synchronized boolean removeThread(int threadIndex) {
    holdingThreads.clear(threadIndex);
    if (!holdingThreads.isEmpty() && Runtime.getRuntime().totalMemory() > getMaxUsedBytes()) {
      Runtime.getRuntime().gc();
    }
    return holdingThreads.isEmpty();
  }

  /** Halts if the live objects exceed the limit. Call it regularly. */
  synchronized void checkHeap() {
    if (getUsedBytes() > getMaxUsedBytes()) {
      Runtime.getRuntime().gc();
      if (getUsedBytes() > getMaxLiveBytes()) {
        HeapGuard.haltOutOfMemory();
      }
    }
  }

  private long getMaxLiveBytes() {
    return Math.min(
        Math.max(1, holdingThreads.cardinality()) * size.taskMemoryBytes(),
        (long) (USABLE_HEAP_FRACTION * size.getHeapBytes()));
  }

  private long getMaxUsedBytes() {
    return getMaxLiveBytes() + ExecutorJvmOptions.getYoungGenerationBytes(size);
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
