package dev.millrace.coordinator.log;

import static dev.millrace.coordinator.log.LogPositions.advancePosition;
import static dev.millrace.coordinator.log.LogPositions.toBatchId;
import static dev.millrace.coordinator.log.LogPositions.toPosition;

import dev.millrace.protocol.LogRecords;
import dev.millrace.protocol.log.LeaderInfo;
import dev.millrace.protocol.log.LogBatch;
import dev.millrace.protocol.log.LogPosition;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.storage.ConcurrentCalls;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.log.BatchId;
import dev.millrace.storage.log.LogCorruptException;
import dev.millrace.storage.log.LogStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays the log from its newest snapshot, and then follows it. For one thread. */
public final class LogReader {
  private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);
  private static final int PREFETCH_BATCH_COUNT = 32;
  private static final int MAX_PROBE_COUNT = 8;

  /**
   * A file of the log.
   *
   * @param content null if a copy of the log has dropped it
   * @param isFromMarkingWriter whether the file shows that its writer marks its empty batches
   */
  private record StoredBatch(@Nullable LogBatch content, boolean isFromMarkingWriter) {}

  private final LogStore store;
  private final Consumer<LogRecord> consumer;
  private LogPosition position;
  private long lastListedIndex;
  private @Nullable LeaderInfo leader;

  /** The first batch since the last fence that a copy has dropped, unless it was marked empty. */
  private @Nullable StoragePath droppedBatch;

  /** False in a log of 0.3.0, where a dropped heartbeat looks like a dropped batch of records. */
  private boolean areEmptyBatchesMarked;

  /**
   * Whether a batch from {@link #droppedBatch} on is known to have had records. A later fence is
   * that of an earlier release, which led from such a copy.
   */
  private boolean hasLostRecords;

  /** Positions a reader that passes each record once, in order, to {@code consumer}. */
  public LogReader(LogStore store, Consumer<LogRecord> consumer) throws StorageException {
    this.store = store;
    this.consumer = consumer;
    position =
        toPosition(
            store.findStart(
                (file, content) ->
                    toBatchId(BatchFormat.decodeBatch(file, content).getContinuation())));
    lastListedIndex = Math.max(0, store.findLastIndex(toBatchId(position)));
  }

  /**
   * Replays all published batches that have not been read, and returns whether there were any. It
   * can be called again after a {@link StorageUnavailableException}.
   *
   * @throws PathNotFoundException if compaction overtook this reader, which must be replaced
   */
  public boolean readAvailable() throws StorageException {
    boolean found = false;
    int probeCount = 0;
    while (position.getIndex() <= lastListedIndex || store.hasBatch(toBatchId(position))) {
      // Batch by batch, a reader of a slow store would never catch up with a busy leader.
      if (position.getIndex() > lastListedIndex && ++probeCount % MAX_PROBE_COUNT == 0) {
        lastListedIndex = store.findLastIndex(toBatchId(position));
      }
      LogPosition first = position;
      StoredBatch[] batches =
          new StoredBatch
              [Math.clamp(lastListedIndex - first.getIndex() + 1, 1, PREFETCH_BATCH_COUNT)];
      ConcurrentCalls.runForEachIndex(
          store.getLocation(toBatchId(first)),
          batches.length,
          index -> batches[index] = readBatch(advancePosition(first, index)));
      for (StoredBatch batch : batches) {
        applyBatch(batch);
      }
      found = true;
    }
    store.requireGeneration(toBatchId(position));
    if (droppedBatch != null && hasLostRecords) {
      throw new LogCorruptException(
          droppedBatch,
          "was copied without its extended attributes, so accepted jobs and revocations of tokens may be missing. Copy the state directory with -px, or accept the loss by deleting this batch and the later ones of its generation");
    }
    if (droppedBatch != null && found) {
      LOG.warn(
          "A log of release 0.3.0 was copied without its extended attributes, so any records from {} on are ignored",
          droppedBatch);
    }
    return found;
  }

  /** Returns the position after the last batch that was read. */
  public LogPosition getPosition() {
    return position;
  }

  /** Returns the writer of the last batch that was read. */
  public Optional<LeaderInfo> getLeader() {
    return Optional.ofNullable(leader);
  }

  /**
   * Fences the current leader by taking the next index. This reader must not be used after a
   * success.
   *
   * @return empty if another coordinator has written a batch that this reader has not read
   */
  public Optional<LogWriter> tryTakeOver(LeaderInfo candidate, LogWriter.Backoff backoff)
      throws StorageException {
    lastListedIndex = store.findLastIndex(toBatchId(position));
    if (lastListedIndex >= position.getIndex()) {
      return Optional.empty();
    }
    LeaderInfo.Builder successor = candidate.toBuilder();
    getLeader().ifPresent(previous -> successor.addAllBlamedJobs(previous.getBlamedJobsList()));
    LogWriter writer = new LogWriter(store, position, successor.build(), backoff);
    try {
      writer.appendBatch(List.of());
    } catch (LeadershipLostException e) {
      return Optional.empty();
    }
    return store.isSuperseded(toBatchId(position)) ? Optional.empty() : Optional.of(writer);
  }

  private StoredBatch readBatch(LogPosition expected) throws StorageException {
    BatchId id = toBatchId(expected);
    byte[] content = store.readBatch(id).orElse(null);
    if (content == null) {
      return store.isMarkedEmpty(id)
          ? new StoredBatch(LogBatch.getDefaultInstance(), /* isFromMarkingWriter= */ true)
          : new StoredBatch(null, /* isFromMarkingWriter= */ false);
    }
    StoragePath file = store.getLocation(id);
    LogBatch batch = BatchFormat.decodeBatch(file, content);
    if (!batch.getPosition().equals(expected)) {
      throw new LogCorruptException(file, "was written for another position");
    }
    return new StoredBatch(batch, BatchFormat.isFromMarkingWriter(content));
  }

  private void applyBatch(StoredBatch stored) throws StorageException {
    areEmptyBatchesMarked |= stored.isFromMarkingWriter();
    LogBatch batch = stored.content();
    if (batch == null) {
      if (droppedBatch == null) {
        droppedBatch = store.getLocation(toBatchId(position));
      }
      hasLostRecords |= areEmptyBatchesMarked;
      position = advancePosition(position, 1);
      return;
    }
    if (batch.getFence()) {
      droppedBatch = null;
      hasLostRecords = false;
    }
    if (droppedBatch != null) {
      hasLostRecords |= areEmptyBatchesMarked && batch.getRecordsCount() > 0;
      position = advancePosition(position, 1);
    } else if (batch.hasContinuation()) {
      store.followSeal(toBatchId(position), toBatchId(batch.getContinuation()));
      position = batch.getContinuation();
      lastListedIndex = -1;
    } else {
      batch.getRecordsList().stream().map(LogRecords::parseRecord).forEachOrdered(consumer);
      position = advancePosition(position, 1);
    }
    if (batch.hasLeader()) {
      leader = batch.getLeader();
    }
  }
}
