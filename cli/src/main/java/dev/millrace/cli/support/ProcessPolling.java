package dev.millrace.cli.support;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for a condition of another process. */
public final class ProcessPolling {
  private static final long MIN_INTERVAL_MILLIS = 5;
  private static final long MAX_INTERVAL_MILLIS = 250;

  private ProcessPolling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.compareTo(timeout) >= 0) {
        return false;
      }
      sleepBeforeRetry(elapsed);
    }
    return true;
  }

  /** Sleeps for a small fraction of {@code elapsed}, which bounds the relative delay. */
  public static void sleepBeforeRetry(Duration elapsed) {
    try {
      Thread.sleep(Math.clamp(elapsed.toMillis() / 32, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException(ExitCode.UNKNOWN_OUTCOME, "interrupted", e);
    }
  }
}
