package dev.millrace.coordinator.core.cluster;

/** What an attempt or a transfer can wait for. */
public enum Resource {
  /** All of an attempt's time that is not spent waiting for input. Healthy ones differ twofold. */
  CPU(0.4, 3, "its attempts compute several times slower than their peers"),

  /** A saturated disk delivers in bursts, with gaps of half a second. */
  DISK(0.25, 5, "its host reads input blocks slowly"),

  /** Its windows are longer, because writers alternate between filling the cache and syncing. */
  DISK_WRITE(0.25, 1, "its host stores output slowly"),

  /** Busy processors delay transfers for up to a second. */
  OUTBOUND_LINK(0.25, 4, "it sends data slowly"),
  INBOUND_LINK(0.25, 4, "it receives data slowly");

  /** The speed, relative to the median, below which a window counts as slow. */
  private final double slowSpeed;

  /** How many such windows make it slow. */
  private final int slowWindowCount;

  private final String slownessDescription;

  Resource(double slowSpeed, int slowWindowCount, String slownessDescription) {
    this.slowSpeed = slowSpeed;
    this.slowWindowCount = slowWindowCount;
    this.slownessDescription = slownessDescription;
  }

  double getSlowSpeed() {
    return slowSpeed;
  }

  int getSlowWindowCount() {
    return slowWindowCount;
  }

  String getSlownessDescription() {
    return slownessDescription;
  }

  boolean isLink() {
    return this == OUTBOUND_LINK || this == INBOUND_LINK;
  }
}
