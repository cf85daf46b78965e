package dev.millrace.storage.replica;

import dev.millrace.storage.FileRange;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The metadata operations on a file that is being written. Sets of strings name servers. Any thread
 * may call {@link #openStoredRange} and {@link #close}; the writer calls the other methods.
 */
public interface NewFile extends AutoCloseable {
  /** An allocated block. */
  interface Block {
    /** Returns at least one target, the nearest first. */
    List<ReplicaTarget> listTargets();

    /** Chooses a server that complements {@code keptServers}, if there is one. */
    Optional<ReplicaTarget> findAdditionalTarget(
        Set<String> keptServers, Set<String> excludedServers) throws StorageException;
  }

  StoragePath getPath();

  long getBlockBytes();

  int getReplication();

  /** Allocates the next block. The previous one is full, and those before it have a replica. */
  Block addBlock(Set<String> avoidedServers) throws StorageException;

  /** Reads a range of one block, as it is stored, from the finished replicas on {@code servers}. */
  InputStream openStoredRange(FileRange range, Set<String> servers) throws StorageException;

  /** Records the final length, after all blocks are durable. */
  void completeFile(long length) throws StorageException;

  @Override
  void close();
}
