package dev.millrace.worker.executor;

import dev.millrace.storage.TransferMeter;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** Measures {@code AttemptProgress.compute_nanos} for the thread that creates it. Thread-safe. */
final class ComputeTimer {
  private static final ThreadLocal<ThreadClock> THREAD_CLOCK =
      ThreadLocal.withInitial(ThreadClock::new);

  private final LongSupplier clock;
  private final long startNanos;
  private OptionalLong endNanos = OptionalLong.empty();

  ComputeTimer(boolean usesChildProcess, TransferMeter meter) {
    ThreadClock threadClock = THREAD_CLOCK.get();
    long runnableNanos = usesChildProcess ? 0 : threadClock.readRunnableNanos();
    if (runnableNanos > 0) {
      clock = threadClock::readRunnableNanos;
      startNanos = runnableNanos;
    } else {
      clock = () -> System.nanoTime() - meter.blockedTime.getTotalNanos();
      startNanos = clock.getAsLong();
    }
  }

  synchronized void stop() {
    endNanos = OptionalLong.of(clock.getAsLong());
  }

  synchronized long getNanos() {
    return Math.max(0, endNanos.orElseGet(clock) - startNanos);
  }
}
