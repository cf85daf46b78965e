package dev.millrace.coordinator.core.cluster;

/** What an attempt or a transfer can wait for. */
public enum Resource {
  /** Healthy processors differ twofold. */
  CPU(0.4, 800, 60_000, "its attempts compute several times slower than their peers"),
  /** Its speed is 1 if a map waits for it as long as the map's peers take in all. */
  SCRATCH_DISK(1, 1_000, 5_000, "its attempts wait for its local disk or for paging"),
  /** A saturated disk delivers in bursts, with gaps of half a second. */
  DISK(0.25, 1_400, 15_000, "its host reads input blocks slowly"),
  /** Busy processors delay transfers for up to a second. */
  OUTBOUND_LINK(0.25, 1_000, 5_000, "it sends data slowly"),
  INBOUND_LINK(0.25, 1_000, 5_000, "it receives data slowly");

  /** The speed, relative to the median, below which it falls behind. */
  final double slowSpeed;

  /** How far it must fall behind a resource of {@link #slowSpeed} to be slow. */
  final long maxDeficitMillis;

  /** How long it first stays slow without a confirmation. */
  final long minTimeoutMillis;

  final String slownessDescription;

  Resource(
      double slowSpeed, long maxDeficitMillis, long minTimeoutMillis, String slownessDescription) {
    this.slowSpeed = slowSpeed;
    this.maxDeficitMillis = maxDeficitMillis;
    this.minTimeoutMillis = minTimeoutMillis;
    this.slownessDescription = slownessDescription;
  }

  boolean isLink() {
    return this == OUTBOUND_LINK || this == INBOUND_LINK;
  }

  /** Returns whether it is measured by the durations of attempts, not in bytes. */
  boolean isRelative() {
    return this == CPU || this == SCRATCH_DISK;
  }
}
