package dev.millrace.worker.daemon;

import dev.millrace.worker.core.EventTime;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Delivers the events of all threads to the state machine, one at a time. An event runs on the
 * thread that received it, which saves each short task the wake-up of another thread.
 *
 * <p>A virtual thread must not call it: a stalled disk can block the thread's carrier.
 */
record EventDispatcher(EventTime time) {

  synchronized void runEvent(Runnable event) {
    time.setNanos(System.nanoTime());
    event.run();
  }

  synchronized <T> T callEvent(Supplier<T> event) {
    time.setNanos(System.nanoTime());
    return event.get();
  }

  /** Returns a callback that delivers each call to {@code callback} as an event. */
  <T> Consumer<T> wrapCallback(Consumer<T> callback) {
    return value -> runEvent(() -> callback.accept(value));
  }
}
