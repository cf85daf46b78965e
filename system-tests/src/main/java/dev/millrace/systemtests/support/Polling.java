package dev.millrace.systemtests.support;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for a condition. The timeout detects a hang; it is not an assertion about speed. */
public final class Polling {
  public static final Duration TIMEOUT =
      Duration.ofSeconds(Long.getLong("millrace.timeoutSeconds", 300));
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  /** Returns when {@code condition} holds, and throws with {@code description} on timeout. */
  public static void waitUntil(String description, BooleanSupplier condition) {
    waitFor(description, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty());
  }

  /** Returns the first value that {@code supplier} provides. */
  public static <T> T waitFor(String description, Supplier<Optional<T>> supplier) {
    return tryWaitFor(TIMEOUT, INTERVAL, supplier)
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "Timed out after " + TIMEOUT.toSeconds() + " s waiting until " + description));
  }

  /** Returns the first value that {@code supplier} provides within {@code timeout}. */
  public static <T> Optional<T> tryWaitFor(
      Duration timeout, Duration interval, Supplier<Optional<T>> supplier) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Optional<T> value = supplier.get();
    while (value.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      sleep(interval);
      value = supplier.get();
    }
    return value;
  }

  /** Sleeps, and converts an interrupt to a {@link CancellationException}. */
  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("Interrupted while sleeping");
    }
  }
}
