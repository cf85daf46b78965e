package dev.millrace.worker.executor;

import dev.millrace.storage.TransferMeter;
import dev.millrace.worker.process.ProcFiles;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** Measures {@code AttemptProgress.compute_nanos} for the thread that creates it. Thread-safe. */
final class ComputeTimer {
  private static final ThreadLocal<String> THREAD_DIRECTORY =
      ThreadLocal.withInitial(ProcFiles::findThreadDirectory);

  private final LongSupplier clock;
  private final long startNanos;
  private OptionalLong endNanos = OptionalLong.empty();

  ComputeTimer(boolean usesChildProcess, TransferMeter meter) {
    String directory = THREAD_DIRECTORY.get();
    long runnableNanos = usesChildProcess ? 0 : ProcFiles.readRunnableNanos(directory);
    if (runnableNanos > 0) {
      clock = () -> ProcFiles.readRunnableNanos(directory);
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
