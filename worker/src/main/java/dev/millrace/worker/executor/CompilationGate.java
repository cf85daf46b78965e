package dev.millrace.worker.executor;

import dev.millrace.worker.process.ProcFiles;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs the first tasks of new code one at a time, until the JIT compiler has caught up. Code that
 * is being profiled updates counters that all threads share, so together they are hardly faster
 * than one ({@code journal/decisions/shared-executor.md}). Thread-safe.
 */
final class CompilationGate {
  private static final int MAX_CODE_COUNT = 256;
  private static final long POLL_MILLIS = 5;

  /** The first task opens its input and generates code before anything gets hot. */
  private static final Duration MIN_DELAY = Duration.ofMillis(160);

  private static final Duration MAX_DELAY = Duration.ofMillis(500);
  private static final Duration IDLE_TIME = Duration.ofMillis(15);

  private final class Gate {
    final Semaphore permit = new Semaphore(1);
    private final long startNanos = clock.getAsLong();
    private long busyNanos = startNanos + MIN_DELAY.toNanos();
    private long pollNanos = startNanos;
    private boolean isOpen;

    synchronized boolean pollIsOpen() {
      long nowNanos = clock.getAsLong();
      if (!isOpen && nowNanos - pollNanos >= TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS)) {
        pollNanos = nowNanos;
        if (nowNanos - busyNanos > 0 && isCompilerBusy.getAsBoolean()) {
          busyNanos = nowNanos;
        }
        isOpen =
            nowNanos - busyNanos >= IDLE_TIME.toNanos()
                || nowNanos - startNanos >= MAX_DELAY.toNanos();
      }
      return isOpen;
    }
  }

  private final LongSupplier clock;
  private final BooleanSupplier isCompilerBusy;

  /** The most recently used entry is last. */
  private final SequencedMap<Object, Gate> gatesByCode = new LinkedHashMap<>();

  CompilationGate(LongSupplier clock, BooleanSupplier isCompilerBusy) {
    this.clock = clock;
    this.isCompilerBusy = isCompilerBusy;
  }

  /** Returns a gate that watches this JVM's compiler threads. */
  static CompilationGate forOwnJvm() {
    List<Long> threadIds = ProcFiles.listOwnThreads(" Compiler");
    return new CompilationGate(
        System::nanoTime, () -> threadIds.stream().anyMatch(ProcFiles::isOwnThreadRunnable));
  }

  /** Runs {@code task} once it is its turn. Equal {@code codeKey}s stand for the same code. */
  <T> T runTask(Object codeKey, Supplier<T> task) {
    Gate gate = getGate(codeKey);
    boolean hasPermit = false;
    try {
      while (!hasPermit && !gate.pollIsOpen()) {
        hasPermit = gate.permit.tryAcquire(POLL_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      // The attempt has been cancelled, which the task finds out at once.
    }
    try {
      return task.get();
    } finally {
      gate.permit.release(hasPermit ? 1 : 0);
    }
  }

  void runLoop(Object codeKey, Runnable loop) {
    runTask(
        codeKey,
        () -> {
          loop.run();
          return true;
        });
  }

  private synchronized Gate getGate(Object codeKey) {
    Gate gate = gatesByCode.computeIfAbsent(codeKey, _ -> new Gate());
    gatesByCode.putLast(codeKey, gate);
    if (gatesByCode.size() > MAX_CODE_COUNT) {
      gatesByCode.pollFirstEntry();
    }
    return gate;
  }
}
