package dev.millrace.coordinator.log;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.log.LeaderInfo;
import dev.millrace.protocol.log.LogBatch;
import dev.millrace.protocol.log.LogPosition;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * A leader's end of the log. One thread appends and switches generations; another may prepare the
 * next generation meanwhile. A write is repeated until it is durable or its index is lost.
 */
public final class LogWriter {
  private static final int SNAPSHOT_BATCH_BYTES = 4 << 20;
  private static final int MAX_BLAMED_JOBS = 32;

  /** See {@link Storage#publishInlineFile}. */
  private static final long MAX_INLINE_BYTES_PER_GENERATION = 64 << 20;

  /** Delays the next try of a failed write. */
  @FunctionalInterface
  public interface Backoff {
    /** Waits, or throws to abandon the write together with the leadership. */
    void awaitRetry(StorageException failure) throws LeadershipLostException;
  }

  private final LogDirectory directory;
  private final Storage storage;
  private final LogPosition firstPosition;
  private final Backoff backoff;
  private volatile LeaderInfo leader;
  private volatile LogPosition position;
  private long inlineBytes;

  LogWriter(LogDirectory directory, LogPosition position, LeaderInfo leader, Backoff backoff) {
    this.directory = directory;
    this.storage = directory.getStorage();
    this.firstPosition = position;
    this.position = position;
    this.leader = leader;
    this.backoff = backoff;
  }

  /** Returns the position at which this leader fenced its predecessor. */
  public LogPosition getFirstPosition() {
    return firstPosition;
  }

  /** Returns the position after the last durable batch. */
  public LogPosition getPosition() {
    return position;
  }

  /** Sets {@link LeaderInfo#getIsolated} in later batches. */
  public synchronized void setIsolated(boolean isolated) {
    leader = leader.toBuilder().setIsolated(isolated).build();
  }

  /** Sets {@link LeaderInfo#getUnreachableUrisList} in later batches. */
  public synchronized void setUnreachableUris(List<String> uris) {
    leader = leader.toBuilder().clearUnreachableUris().addAllUnreachableUris(uris).build();
  }

  public List<JobKey> getBlamedJobs() {
    return leader.getBlamedJobsList();
  }

  /** Adds {@code job} to {@link LeaderInfo#getBlamedJobsList} in later batches. */
  public synchronized void blameJob(JobKey job) {
    List<JobKey> earlier = getBlamedJobs();
    int firstIndex = Math.max(0, earlier.size() + 1 - MAX_BLAMED_JOBS);
    leader =
        leader.toBuilder()
            .clearBlamedJobs()
            .addAllBlamedJobs(earlier.subList(firstIndex, earlier.size()))
            .addBlamedJobs(job)
            .build();
  }

  /** Returns the number of batches in the current generation. */
  long getBatchCount() {
    return position.getIndex();
  }

  /** Durably appends {@code records}, all or none, and returns the length of the batch file. */
  public int appendBatch(List<ByteString> records) throws LeadershipLostException {
    LogPosition current = position;
    int length =
        publishBatch(
            this::publishInlineIfAllowed,
            directory.getBatchFile(current),
            createBatch(current)
                .setFence(current.equals(firstPosition))
                .addAllRecords(records)
                .build());
    position = LogDirectory.advancePosition(current, 1);
    if (records.isEmpty()) {
      directory.markEmptyBatch(current);
    }
    return length;
  }

  /** Writes {@code snapshot} into a pending generation, and returns the position after it. */
  LogPosition prepareGeneration(List<ByteString> snapshot) throws LeadershipLostException {
    LogPosition start =
        LogPosition.newBuilder()
            .setGeneration(position.getGeneration() + 1)
            .setGenerationNonce(leader.getNonce())
            .build();
    retryStep(() -> directory.createPendingGeneration(start));
    // No append waits for a snapshot, and its size is not bounded.
    return writePendingBatches(storage::publishFile, start, snapshot);
  }

  /**
   * Seals the current generation and continues in a prepared one.
   *
   * @param tail the records that were appended after the snapshot of {@code prepared} was taken
   */
  void switchGeneration(LogPosition prepared, List<ByteString> tail)
      throws LeadershipLostException {
    inlineBytes = 0;
    LogPosition continuation =
        tail.isEmpty()
            ? prepared
            : writePendingBatches(this::publishInlineIfAllowed, prepared, tail);
    StoragePath sealFile = directory.getBatchFile(position);
    publishBatch(
        this::publishInlineIfAllowed,
        sealFile,
        createBatch(position).setContinuation(continuation).build());
    retryStep(() -> directory.activateGeneration(sealFile, continuation));
    position = continuation;
  }

  void deleteObsoleteGenerations() throws StorageException {
    directory.deleteObsoleteGenerations(position);
  }

  private LogPosition writePendingBatches(
      Publisher publisher, LogPosition start, List<ByteString> records)
      throws LeadershipLostException {
    LogPosition next = start;
    Iterator<ByteString> remaining = records.iterator();
    do {
      LogBatch.Builder batch = createBatch(next);
      for (long length = 0; remaining.hasNext() && length < SNAPSHOT_BATCH_BYTES; ) {
        ByteString record = remaining.next();
        batch.addRecords(record);
        length += record.size();
      }
      publishBatch(publisher, directory.getPendingBatchFile(next), batch.build());
      next = LogDirectory.advancePosition(next, 1);
    } while (remaining.hasNext());
    return next;
  }

  private LogBatch.Builder createBatch(LogPosition batchPosition) {
    return LogBatch.newBuilder().setPosition(batchPosition).setLeader(leader);
  }

  private int publishBatch(Publisher publisher, StoragePath file, LogBatch batch)
      throws LeadershipLostException {
    byte[] content = BatchFormat.encodeBatch(batch);
    retryStep(
        () -> {
          try {
            publisher.publishFile(file, content);
          } catch (PathExistsException | PathNotFoundException e) {
            // An earlier try may have succeeded and lost its reply.
            if (!Arrays.equals(storage.readInlineFile(file), content)) {
              throw new PathExistsException(file);
            }
            storage.syncDirectory(file.getParent());
          }
          directory.verifyNotRetired(position);
        });
    return content.length;
  }

  private void publishInlineIfAllowed(StoragePath file, byte[] content) throws StorageException {
    if (inlineBytes + content.length > MAX_INLINE_BYTES_PER_GENERATION) {
      storage.publishFile(file, content);
    } else {
      storage.publishInlineFile(file, content);
      inlineBytes += content.length;
    }
  }

  private interface Publisher {
    void publishFile(StoragePath file, byte[] content) throws StorageException;
  }

  private interface Step {
    void run() throws StorageException;
  }

  private void retryStep(Step step) throws LeadershipLostException {
    while (true) {
      try {
        step.run();
        return;
      } catch (PathExistsException | PathNotFoundException e) {
        throw new LeadershipLostException(
            "another coordinator has taken over the log (" + e.getMessage() + ")");
      } catch (StorageException e) {
        backoff.awaitRetry(e);
      }
    }
  }
}
