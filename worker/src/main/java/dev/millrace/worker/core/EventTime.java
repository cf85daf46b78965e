package dev.millrace.worker.core;

/** The time of the current event, which the driver sets before it delivers the event. */
public final class EventTime {
  private long nanos;

  public void setNanos(long monotonicNanos) {
    nanos = monotonicNanos;
  }

  long getNanos() {
    return nanos;
  }
}
