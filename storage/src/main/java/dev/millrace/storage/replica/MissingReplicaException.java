package dev.millrace.storage.replica;

import dev.millrace.storage.StorageUnavailableException;

/**
 * The reachable replicas of a block are corrupt, but a server that is down may have an intact one.
 */
public final class MissingReplicaException extends StorageUnavailableException {
  public MissingReplicaException(String message, Throwable cause) {
    super(message, cause);
  }
}
