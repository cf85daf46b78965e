package dev.millrace.systemtests.fault;

/** The faults that {@link FaultInjector} can inject. */
public enum FaultKind {
  /** SIGKILL; the worker returns with its disk intact. */
  KILL_WORKER,
  /** SIGKILL; the worker returns with an earlier copy of its disk. */
  OLD_DISK,
  /** SIGKILL; the worker returns with an empty disk. */
  EMPTY_DISK,
  PAUSE_WORKER,
  KILL_EXECUTORS,
  /** Nobody reaches the worker, and it reaches no coordinator. */
  FULL_PARTITION,
  /** The worker hears the coordinators, but they do not hear it. */
  OUTBOUND_PARTITION,
  /** The coordinators hear the worker, but it does not hear them. */
  INBOUND_PARTITION,
  /** The worker keeps sending heartbeats, but its shuffle port does not answer. */
  SHUFFLE_PARTITION,
  SLOW_LINK,
  /** Control and shuffle connections break at random bytes. */
  FLAKY_LINK,
  /** Bits of shuffle responses are flipped in transit. */
  CORRUPT_LINK,
  SLOW_DISK,
  FULL_DISK,
  FLIP_MAP_OUTPUT,
  TRUNCATE_MAP_OUTPUT,
  KILL_LEADER,
  KILL_ALL_COORDINATORS,
  PAUSE_LEADER,
  /** Every worker except the first is destroyed. */
  SINGLE_SURVIVOR,
  LOSE_DATANODE,
  RESTART_NAMENODE;

  public boolean requiresHdfs() {
    return this == LOSE_DATANODE || this == RESTART_NAMENODE;
  }

  public boolean requiresOwnDisks() {
    return this == SLOW_DISK || this == FULL_DISK;
  }
}
