package dev.millrace.coordinator.simulation;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Virtual time and the run's only source of randomness. */
final class EventLoop {
  private record Entry(long timeMillis, long sequence, Runnable action)
      implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return timeMillis != other.timeMillis
          ? Long.compare(timeMillis, other.timeMillis)
          : Long.compare(sequence, other.sequence);
    }
  }

  final SplittableRandom random;
  private final PriorityQueue<Entry> entries = new PriorityQueue<>();
  private final Consumer<String> traceSink;
  private long nowMillis;
  private long entryCount;

  /** Creates a loop that traces to {@code traceSink}, unless that is null. */
  EventLoop(long seed, Consumer<String> traceSink) {
    random = new SplittableRandom(seed);
    this.traceSink = traceSink;
  }

  long getMillis() {
    return nowMillis;
  }

  void scheduleAction(long delayMillis, Runnable action) {
    entries.add(new Entry(nowMillis + delayMillis, entryCount++, action));
  }

  void runFor(long millis) {
    long endMillis = nowMillis + millis;
    while (!entries.isEmpty() && entries.peek().timeMillis() <= endMillis) {
      Entry entry = entries.remove();
      nowMillis = entry.timeMillis();
      entry.action().run();
    }
    nowMillis = endMillis;
  }

  boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Draws from a log-uniform distribution, so that every order of magnitude occurs. */
  long drawMillis(long minimum, long maximum) {
    return Math.round(minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  /** Returns 0 in half of the runs, so that each fault is also tested without the others. */
  double drawRate(double maximum) {
    return random.nextBoolean() ? 0 : random.nextDouble(maximum);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void traceEvent(String actor, String action, Object subject) {
    if (traceSink != null) {
      traceSink.accept(
          nowMillis
              + " "
              + actor
              + " "
              + action
              + " "
              + String.valueOf(subject).replaceAll("\\s+", " "));
    }
  }
}
