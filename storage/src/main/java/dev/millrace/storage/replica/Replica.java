package dev.millrace.storage.replica;

import dev.millrace.storage.FileRange;
import java.io.IOException;
import java.io.InputStream;

/**
 * One source of a block's bytes.
 *
 * @param host where the bytes are stored, for measurements; empty if unknown
 * @param server identifies the serving process, of which a host may have several
 */
public record Replica(String host, String server, Tier tier, Opener opener) {
  /** Replicas of a later tier are read only while those of the earlier tiers are slow or fail. */
  public enum Tier {
    LOCAL,
    SAME_RACK,
    REMOTE,
    AVOIDED,
    /** Read only after all other replicas have failed. */
    FALLBACK
  }

  /** Opens a stream that starts at the range's offset in the file, and verifies checksums. */
  @FunctionalInterface
  public interface Opener {
    InputStream openRange(FileRange range) throws IOException;
  }
}
