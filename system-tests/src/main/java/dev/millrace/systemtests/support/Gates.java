package dev.millrace.systemtests.support;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Blocks selected activities, such as a reduce function or a shuffle transfer, so that a fault hits
 * a known state instead of a guessed time.
 *
 * @param <T> the description of an activity that arrives
 */
public final class Gates<T> {
  private final List<Gate<T>> closedGates = new CopyOnWriteArrayList<>();

  /** Holds every arrival that matches {@code filter} until the gate is opened. */
  public Gate<T> holdAll(Predicate<T> filter) {
    return holdFirst(Integer.MAX_VALUE, filter);
  }

  /** Holds the first {@code limit} arrivals that match {@code filter}; later ones pass. */
  public Gate<T> holdFirst(int limit, Predicate<T> filter) {
    Gate<T> gate = new Gate<>(this, limit, filter);
    closedGates.add(gate);
    return gate;
  }

  /** Blocks while a gate holds {@code arrival}. */
  public void passThrough(T arrival) throws InterruptedException {
    for (Gate<T> gate : registerArrival(arrival)) {
      gate.opened.await();
    }
  }

  /**
   * Returns the gates that hold {@code arrival}, for a caller that has work to do while it waits.
   */
  public List<Gate<T>> registerArrival(T arrival) {
    return closedGates.stream().filter(gate -> gate.tryHold(arrival)).toList();
  }

  public void openAll() {
    closedGates.forEach(Gate::open);
  }

  /** One closed gate. Opening it is final. */
  public static final class Gate<T> {
    private final Gates<T> owner;
    private final int limit;
    private final Predicate<T> filter;
    private final List<T> arrivals = new ArrayList<>();
    private final CountDownLatch opened = new CountDownLatch(1);

    private Gate(Gates<T> owner, int limit, Predicate<T> filter) {
      this.owner = owner;
      this.limit = limit;
      this.filter = filter;
    }

    private synchronized boolean tryHold(T arrival) {
      return arrivals.size() < limit && filter.test(arrival) && arrivals.add(arrival);
    }

    public synchronized List<T> getArrivals() {
      return List.copyOf(arrivals);
    }

    /** Waits until the gate has held {@code count} arrivals, and returns all that it has held. */
    public List<T> awaitArrivals(int count) {
      Polling.waitUntil("a gate holds " + count + " arrivals", () -> getArrivals().size() >= count);
      return getArrivals();
    }

    public T awaitFirstArrival() {
      return awaitArrivals(1).getFirst();
    }

    public boolean awaitOpen(Duration timeout) throws InterruptedException {
      return opened.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    public void open() {
      owner.closedGates.remove(this);
      opened.countDown();
    }
  }
}
