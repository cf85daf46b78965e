package dev.millrace.worker.shuffle;

import java.time.Duration;

/** The limits on which the shuffle server and its clients agree. */
public final class ShuffleLimits {
  public static final int MAX_MAPS_PER_REQUEST = 16_384;

  /** Holds three five-byte integers for each of {@link #MAX_MAPS_PER_REQUEST} maps. */
  public static final int MAX_REQUEST_BYTES = 256 << 10;

  /** The server closes its longest idle connection to accept one beyond this. */
  public static final int MAX_SERVER_CONNECTIONS = 2048;

  /** What one worker's executors keep open in all, and hence what a server holds on average. */
  public static final int MAX_IDLE_CONNECTIONS_PER_WORKER = 1280;

  /** A client closes a connection that it has not used for this long. */
  public static final Duration CLIENT_IDLE_TIMEOUT = Duration.ofSeconds(60);

  /** The server closes a connection on which no byte has moved for this long. */
  public static final Duration SERVER_IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** Below this many sources, reducers ask each source directly. */
  public static final int MIN_GATEWAY_SOURCE_COUNT = 128;

  /** The reducers of this many consecutive partitions use the same gateway on each host. */
  public static final int GATEWAY_BLOCK_PARTITIONS = 32;

  public static final long MAX_GATEWAY_BLOCK_BYTES = 24 << 20;

  /** A gateway omits the segments of a sibling that has not delivered them within this time. */
  public static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(4);

  private ShuffleLimits() {}
}
