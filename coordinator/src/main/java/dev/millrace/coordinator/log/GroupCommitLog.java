package dev.millrace.coordinator.log;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.log.LogPosition;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Groups a leader's records into batches, and compacts the log without holding up appends.
 *
 * <p>The event loop submits records and snapshots and never blocks. One writer thread calls {@link
 * #writeBatch}. Snapshots are written, and old generations deleted, on a background executor.
 */
public final class GroupCommitLog {
  public static final int DEFAULT_MIN_GENERATION_BATCHES = 256;

  private static final Logger LOG = LoggerFactory.getLogger(GroupCommitLog.class);

  /** Replaying one more file takes about as long as replaying this many bytes of records. */
  private static final long BATCH_COST_BYTES = 32 << 10;

  private final LogWriter writer;
  private final int minGenerationBatches;
  private final Executor background;
  private final LongConsumer durabilityListener;

  // Guarded by this.
  private List<LogRecord> queuedRecords = new ArrayList<>();
  private long submittedCount;

  // Written by the writer thread.
  private long durableCount;
  private volatile long generationCostBytes;
  private long cleanupBatchCount = -1;
  private final List<ByteString> tail = new ArrayList<>();
  private volatile boolean generationFull;

  /** The number of records that the current generation's snapshot covers. */
  private volatile long compactedCount;

  /** The number of records that the snapshot in progress covers, or -1 if there is none. */
  private volatile long snapshotRecordCount = -1;

  private volatile long snapshotBytes;
  private volatile @Nullable String snapshotFailure;
  private volatile @Nullable LogPosition preparedGeneration;

  /**
   * Creates a log that reports the total number of durable records to {@code durabilityListener},
   * on the writer thread.
   */
  public GroupCommitLog(
      LogWriter writer,
      int minGenerationBatches,
      Executor background,
      LongConsumer durabilityListener) {
    this.writer = writer;
    this.minGenerationBatches = minGenerationBatches;
    this.background = background;
    this.durabilityListener = durabilityListener;
    generationCostBytes = writer.getBatchCount() * BATCH_COST_BYTES;
  }

  /**
   * Queues {@code records} for the next batch.
   *
   * @param snapshotSource called at once if compaction is due; it covers all submitted records
   */
  public void submitRecords(
      List<LogRecord> records, Supplier<Iterable<ByteString>> snapshotSource) {
    synchronized (this) {
      queuedRecords.addAll(records);
      submittedCount += records.size();
    }
    if (snapshotRecordCount < 0 && generationFull) {
      startCompaction(snapshotSource);
    }
  }

  /** Starts a compaction before it is due, unless one is in progress. For the event loop only. */
  public void startCompaction(Supplier<Iterable<ByteString>> snapshotSource) {
    if (snapshotRecordCount < 0) {
      Iterable<ByteString> snapshot = snapshotSource.get();
      synchronized (this) {
        snapshotRecordCount = submittedCount;
      }
      background.execute(() -> prepareGeneration(snapshot));
    }
  }

  /** Returns whether the current generation's snapshot covers all submitted records. */
  public synchronized boolean isCompacted() {
    return compactedCount == submittedCount;
  }

  /**
   * Returns whether a compaction would write no more than the batches that it replaces have cost.
   */
  public boolean isCompactionAmortized() {
    return generationCostBytes >= snapshotBytes;
  }

  /** Writes all queued records as one batch. An empty batch is the leader's heartbeat. */
  public void writeBatch() throws LeadershipLostException {
    if (snapshotFailure != null) { // Only a new leader, with a new nonce, can compact again.
      throw new LeadershipLostException("writing a snapshot failed: " + snapshotFailure);
    }
    // Read first, so that this batch completes the records that the snapshot covers.
    LogPosition prepared = preparedGeneration;
    List<ByteString> records = takeQueuedRecords().stream().map(LogRecord::toByteString).toList();
    long costBytes = generationCostBytes + writer.appendBatch(records) + BATCH_COST_BYTES;
    generationCostBytes = costBytes;
    long coveredCount = snapshotRecordCount;
    if (coveredCount >= 0) {
      tail.addAll(
          records.subList(
              Math.clamp(coveredCount - durableCount, 0, records.size()), records.size()));
    }
    durableCount += records.size();
    durabilityListener.accept(durableCount);

    if (prepared == null) {
      generationFull =
          generationCostBytes >= minGenerationBatches * BATCH_COST_BYTES && isCompactionAmortized();
    } else {
      switchGeneration(prepared);
    }
    if (writer.getBatchCount() == cleanupBatchCount) {
      background.execute(this::deleteObsoleteGenerations);
    }
  }

  private void switchGeneration(LogPosition prepared) throws LeadershipLostException {
    writer.switchGeneration(prepared, tail);
    tail.clear();
    generationCostBytes = 0;
    generationFull = false;
    preparedGeneration = null;
    compactedCount = snapshotRecordCount;
    snapshotRecordCount = -1;
    // A standby that has not read the seal by then must replay the snapshot.
    cleanupBatchCount = writer.getBatchCount() + minGenerationBatches / 8;
  }

  private synchronized List<LogRecord> takeQueuedRecords() {
    List<LogRecord> records = queuedRecords;
    queuedRecords = new ArrayList<>();
    return records;
  }

  private void prepareGeneration(Iterable<ByteString> snapshot) {
    deleteObsoleteGenerations();
    try {
      List<ByteString> records = new ArrayList<>();
      snapshot.forEach(records::add);
      snapshotBytes = records.stream().mapToLong(ByteString::size).sum();
      preparedGeneration = writer.prepareGeneration(records);
    } catch (LeadershipLostException | RuntimeException e) {
      snapshotFailure = e.toString();
    }
  }

  private void deleteObsoleteGenerations() {
    try {
      writer.deleteObsoleteGenerations();
    } catch (StorageException e) {
      LOG.debug("Old log generations remain until the next compaction: {}", e.getMessage());
    }
  }
}
