package dev.millrace.coordinator.log;

import static dev.millrace.coordinator.log.LogPositions.advancePosition;
import static dev.millrace.coordinator.log.LogPositions.toBatchId;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.log.LeaderInfo;
import dev.millrace.protocol.log.LogBatch;
import dev.millrace.protocol.log.LogPosition;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.storage.ObjectStore;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.log.BatchId;
import dev.millrace.storage.log.LogStore;
import java.util.Iterator;
import java.util.List;

/**
 * A leader's end of the log. One thread appends and switches generations; another may prepare the
 * next generation meanwhile. A write is repeated until it is durable or its index is lost.
 */
public final class LogWriter {
  private static final int SNAPSHOT_BATCH_BYTES = 4 << 20;
  private static final int MAX_BLAMED_JOBS = 32;

  /** See {@link ObjectStore#publishInlineFile}. */
  private static final long MAX_INLINE_BYTES_PER_GENERATION = 64 << 20;

  /** Delays the next try of a failed write. */
  @FunctionalInterface
  public interface Backoff {
    /** Waits, or throws to abandon the write together with the leadership. */
    void awaitRetry(StorageException failure) throws LeadershipLostException;
  }

  private final LogStore store;
  private final LogPosition firstPosition;
  private final Backoff backoff;
  private volatile LeaderInfo leader;
  private volatile LogPosition position;
  private long inlineBytes;

  LogWriter(LogStore store, LogPosition position, LeaderInfo leader, Backoff backoff) {
    this.store = store;
    this.firstPosition = position;
    this.position = position;
    this.leader = leader;
    this.backoff = backoff;
  }

  /**
   * Creates an empty log unless one exists. Several coordinators may call this at once.
   *
   * @param nonce random for each call
   */
  public static void createLogIfAbsent(LogStore store, long nonce) throws StorageException {
    LogPosition start = LogPosition.newBuilder().setGeneration(1).setGenerationNonce(nonce).build();
    store.createIfAbsent(
        toBatchId(start),
        BatchFormat.encodeBatch(LogBatch.newBuilder().setPosition(start).build()),
        BatchFormat.encodeBatch(
            LogBatch.newBuilder().setContinuation(advancePosition(start, 1)).build()));
  }

  /** Returns the position at which this leader fenced its predecessor. */
  public LogPosition getFirstPosition() {
    return firstPosition;
  }

  /** Returns the position after the last durable batch. */
  public LogPosition getPosition() {
    return position;
  }

  /** Returns whether a plain copy of the log has only its snapshot. */
  public boolean isCopyLossy() {
    return store.isCopyLossy();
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
  public synchronized void recordHungJob(JobKey job) {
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
    BatchId id = toBatchId(position);
    boolean isFence = position.equals(firstPosition);
    byte[] content =
        BatchFormat.encodeBatch(
            createBatch(position).setFence(isFence).addAllRecords(records).build());
    boolean isInline = tryReserveInlineBytes(content.length);
    retryStep(
        isFence
            ? () -> store.publishFence(id, content)
            : () -> store.publishBatch(id, content, isInline));
    position = advancePosition(position, 1);
    if (records.isEmpty()) {
      store.markEmptyBatch(id);
    }
    return content.length;
  }

  /** Writes {@code snapshot} into a pending generation, and returns the position after it. */
  LogPosition prepareGeneration(List<ByteString> snapshot) throws LeadershipLostException {
    LogPosition start =
        LogPosition.newBuilder()
            .setGeneration(position.getGeneration() + 1)
            .setGenerationNonce(leader.getNonce())
            .build();
    retryStep(() -> store.createPendingGeneration(toBatchId(start)));
    // No append waits for a snapshot, and its size is not bounded.
    return writePendingBatches(start, snapshot, /* allowsInline= */ false);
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
        tail.isEmpty() ? prepared : writePendingBatches(prepared, tail, /* allowsInline= */ true);
    BatchId seal = toBatchId(position);
    byte[] content =
        BatchFormat.encodeBatch(createBatch(position).setContinuation(continuation).build());
    boolean isInline = tryReserveInlineBytes(content.length);
    retryStep(() -> store.publishBatch(seal, content, isInline));
    retryStep(() -> store.activateGeneration(seal, toBatchId(continuation)));
    position = continuation;
  }

  void deleteObsoleteGenerations() throws StorageException {
    store.deleteObsoleteGenerations(toBatchId(position));
  }

  private LogPosition writePendingBatches(
      LogPosition start, List<ByteString> records, boolean allowsInline)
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
      BatchId id = toBatchId(next);
      byte[] content = BatchFormat.encodeBatch(batch.build());
      boolean isInline = allowsInline && tryReserveInlineBytes(content.length);
      retryStep(() -> store.publishPendingBatch(id, content, isInline));
      next = advancePosition(next, 1);
    } while (remaining.hasNext());
    return next;
  }

  private LogBatch.Builder createBatch(LogPosition batchPosition) {
    return LogBatch.newBuilder().setPosition(batchPosition).setLeader(leader);
  }

  private boolean tryReserveInlineBytes(int length) {
    if (inlineBytes + length > MAX_INLINE_BYTES_PER_GENERATION) {
      return false;
    }
    inlineBytes += length;
    return true;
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
