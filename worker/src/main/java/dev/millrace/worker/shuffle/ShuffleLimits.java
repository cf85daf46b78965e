package dev.millrace.worker.shuffle;

import java.time.Duration;

/** The limits on which the shuffle server and its clients agree. */
public final class ShuffleLimits {
  public static final int MAX_MAPS_PER_REQUEST = 16_384;

  /** Holds three five-byte integers for each of {@link #MAX_MAPS_PER_REQUEST} maps. */
  public static final int MAX_REQUEST_BYTES = 256 << 10;

  /** A client closes a connection that it has not used for this long. */
  public static final Duration CLIENT_IDLE_TIMEOUT = Duration.ofSeconds(20);

  /** The server closes a connection on which no byte has moved for this long. */
  public static final Duration SERVER_IDLE_TIMEOUT = Duration.ofMinutes(2);

  private ShuffleLimits() {}
}
