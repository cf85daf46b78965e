package dev.millrace.shuffle.transport;

import java.time.Duration;

/** The limits on which the shuffle server and its clients agree. */
public final class ShuffleLimits {
  /** A request names no further file once it has this many maps. */
  public static final int MAX_MAPS_PER_REQUEST = 4096;

  public static final int MAX_REQUEST_BYTES = 256 << 10;

  /** Replaces the position of a part while the source waits for its disk or for storage. */
  public static final int SOURCE_WAIT_POSITION = -1;

  /** The server closes its longest idle connection to accept one beyond this. */
  public static final int MAX_SERVER_CONNECTIONS = 2048;

  /** What one worker's executors keep open in all, and hence what a server holds on average. */
  public static final int MAX_IDLE_CONNECTIONS_PER_WORKER = 1280;

  /** A client closes a connection that it has not used for this long. */
  public static final Duration CLIENT_IDLE_TIMEOUT = Duration.ofSeconds(60);

  /** The server closes a connection on which no byte has moved for this long. */
  public static final Duration SERVER_IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** Replaces the length of a segment whose output the worker does not have. */
  public static final long MISSING_OUTPUT_LENGTH = 0;

  /** Replaces the length of a segment that the worker cannot read at the moment. */
  public static final long UNREADABLE_OUTPUT_LENGTH = -1;

  private ShuffleLimits() {}
}
