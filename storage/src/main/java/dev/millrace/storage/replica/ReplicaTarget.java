package dev.millrace.storage.replica;

import java.io.IOException;

/**
 * A server that is to store a new block.
 *
 * @param host where the bytes are stored, for measurements
 * @param server identifies the serving process, of which a host may have several
 */
public record ReplicaTarget(String host, String server, Connector connector) {
  /** Creates the empty replica. */
  @FunctionalInterface
  public interface Connector {
    ReplicaChannel openChannel() throws IOException;
  }
}
