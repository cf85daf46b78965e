package dev.millrace.worker.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;

/** The seeded choices of one simulation, and the events that may be delivered in any order. */
final class EventSchedule {
  final Random random;
  private final List<Runnable> pendingEvents = new ArrayList<>();
  private boolean injectsFaults = true;

  EventSchedule(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  /** Returns true once in {@code period} calls on average, until {@link #stopFaults}. */
  boolean drawFault(int period) {
    return injectsFaults && random.nextInt(period) == 0;
  }

  void stopFaults() {
    injectsFaults = false;
  }

  <T> T pickElement(Collection<T> elements) {
    return List.copyOf(elements).get(random.nextInt(elements.size()));
  }

  void addEvent(Runnable event) {
    pendingEvents.add(event);
  }

  /** Returns false if no event is pending. */
  boolean deliverEvent() {
    if (pendingEvents.isEmpty()) {
      return false;
    }
    pendingEvents.remove(random.nextInt(pendingEvents.size())).run();
    return true;
  }
}
