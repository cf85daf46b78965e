package dev.millrace.coordinator.simulation;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds on all processors. */
final class SeedRunner {
  private static final int MAX_FAILURE_COUNT = 20;

  final NavigableMap<Long, Throwable> failuresBySeed = new ConcurrentSkipListMap<>();
  final Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();

  /** Stops early after many failures. A single seed is traced to standard output. */
  void runSeeds(long firstSeed, long seedCount) {
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    int threadCount = Runtime.getRuntime().availableProcessors();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < threadCount; index++) {
        executor.execute(
            () -> {
              for (long seed = nextSeed.getAndIncrement();
                  seed < firstSeed + seedCount && failuresBySeed.size() < MAX_FAILURE_COUNT;
                  seed = nextSeed.getAndIncrement()) {
                runSeed(seed, seedCount == 1 ? System.out::println : null);
              }
            });
      }
    }
  }

  private void runSeed(long seed, Consumer<String> traceSink) {
    try {
      Simulation simulation = new Simulation(Scenario.fromSeed(seed), traceSink);
      simulation.run();
      simulation.countEvent("passed seeds");
      simulation.eventCounts.forEach((name, count) -> eventCounts.merge(name, count, Long::sum));
    } catch (RuntimeException | Error e) {
      failuresBySeed.put(seed, e);
    }
  }
}
