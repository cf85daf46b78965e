package dev.millrace.protocol.transport;

import java.io.IOException;

/** The peer has another protocol version or cluster secret, or is not a Millrace node. */
public final class HandshakeException extends IOException {
  HandshakeException(String message) {
    super(message);
  }
}
