package dev.millrace.storage.replica;

import java.io.IOException;

/**
 * A replica's bytes do not match their checksum. The reader's own memory may be the cause, so the
 * replica is reported only after another one has delivered the same range.
 */
public final class CorruptReplicaException extends IOException {
  private final transient Runnable reporter;

  public CorruptReplicaException(IOException cause, Runnable reporter) {
    super(cause.getMessage(), cause);
    this.reporter = reporter;
  }

  void reportReplica() {
    reporter.run();
  }
}
