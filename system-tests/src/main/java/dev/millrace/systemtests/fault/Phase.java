package dev.millrace.systemtests.fault;

/** The moment of a job at which a fault begins. */
public enum Phase {
  /** The target worker holds finished map output and is inside another map's user code. */
  MAP,
  /** The target worker has sent part of a shuffle response. */
  SHUFFLE,
  /** The target worker has reduced a partition and has not yet finished its file. */
  REDUCE,
  /** The coordinator has just reported that it is publishing the output. */
  COMMIT
}
