package dev.millrace.systemtests.fault;

import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Injects seeded sequences of overlapping faults. The seed fixes each sequence's kinds, phases and
 * durations; the operating system's scheduling still varies between runs.
 */
public final class RandomFaults {
  private static final List<Phase> PHASES = List.of(Phase.values());
  private static final Duration PHASE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_GAP_MILLIS = 2_000;
  private static final int MAX_SHORT_FAULT_MILLIS = 3_000;

  /** Longer than the default timeouts for a silent worker and a silent leader. */
  private static final int LONG_FAULT_MILLIS = 15_000;

  private static final double LONG_FAULT_PROBABILITY = 0.2;

  private RandomFaults() {}

  /** Runs {@code sequenceCount} sequences until {@code ended} holds, and heals every fault. */
  public static void injectUntil(
      BooleanSupplier ended,
      FaultInjector injector,
      List<FaultKind> kinds,
      int sequenceCount,
      long seed) {
    new SplittableRandom(seed)
        .splits(sequenceCount)
        .map(
            random ->
                CompletableFuture.runAsync(
                    () -> injectSequence(ended, injector, kinds, random),
                    Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void injectSequence(
      BooleanSupplier ended,
      FaultInjector injector,
      List<FaultKind> kinds,
      RandomGenerator random) {
    List<FaultKind> remainingKinds = new ArrayList<>();
    while (!ended.getAsBoolean()) {
      if (remainingKinds.isEmpty()) {
        remainingKinds.addAll(kinds);
        Collections.shuffle(remainingKinds, random);
      }
      Phase phase = PHASES.get(random.nextInt(PHASES.size()));
      Duration duration =
          Duration.ofMillis(
              random.nextDouble() < LONG_FAULT_PROBABILITY
                  ? LONG_FAULT_MILLIS
                  : random.nextInt(MAX_SHORT_FAULT_MILLIS));
      Polling.sleep(Duration.ofMillis(random.nextInt(MAX_GAP_MILLIS)));
      try {
        Optional<ActiveFault> fault =
            injector.tryInject(remainingKinds.removeLast(), phase, PHASE_TIMEOUT);
        if (fault.isPresent()) {
          Polling.sleep(duration);
          fault.get().heal();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
