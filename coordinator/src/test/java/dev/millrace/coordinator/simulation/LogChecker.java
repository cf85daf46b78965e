package dev.millrace.coordinator.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.millrace.coordinator.core.StateMachine;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.protocol.LogRecords;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.log.LogBatch;
import dev.millrace.protocol.log.LogPosition;
import dev.millrace.protocol.log.LogRecord;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.StreamSupport;

/** Keeps every batch that ever entered an active generation, and checks leaders against them. */
final class LogChecker {
  private static final int HEADER_BYTES = 12;

  private final List<LogBatch> batches = new ArrayList<>();
  private final Map<Long, Long> writtenCountsByLeader = new HashMap<>();
  private final Map<Long, Long> confirmedCountsByLeader = new HashMap<>();

  private final Set<String> damagedStagingUris = new HashSet<>();

  void onStageDamaged(String stagingUri) {
    damagedStagingUris.add(stagingUri);
  }

  /** Returns what to run if power loss undoes the write. */
  Runnable onBatchWritten(byte[] content) {
    LogBatch batch;
    try {
      batch = LogBatch.parser().parseFrom(content, HEADER_BYTES, content.length - HEADER_BYTES);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    long leader = batch.getLeader().getNonce();
    if (!batches.isEmpty()) {
      LogBatch last = batches.getLast();
      LogPosition expected =
          last.hasContinuation()
              ? last.getContinuation()
              : last.getPosition().toBuilder().setIndex(last.getPosition().getIndex() + 1).build();
      Invariant.LOG_IS_LINEAR.check(
          batch.getPosition().equals(expected), () -> "a batch does not follow the last one");
      Invariant.LOG_IS_LINEAR.check(
          last.getLeader().getNonce() == leader
              || batches.stream().noneMatch(earlier -> earlier.getLeader().getNonce() == leader),
          () -> "a fenced leader wrote a batch");
    }
    batches.add(batch);
    if (parseRecords(batch.getRecordsList()).stream().anyMatch(LogRecord::hasJobRestarted)) {
      checkRestarts();
    }
    writtenCountsByLeader.merge(leader, (long) batch.getRecordsCount(), Long::sum);
    return () -> {
      batches.removeLast();
      writtenCountsByLeader.merge(leader, (long) -batch.getRecordsCount(), Long::sum);
      onRecordsConfirmed(leader, confirmedCountsByLeader.getOrDefault(leader, 0L));
    };
  }

  /** Each restart discards committed tasks, so it needs other task code or a damaged stage. */
  private void checkRestarts() {
    Map<String, JobSubmitted> submissionsById = new HashMap<>();
    for (LogBatch batch : batches) {
      for (LogRecord record : parseRecords(batch.getRecordsList())) {
        if (record.hasJobSubmitted() || record.hasJobRestarted()) {
          JobSubmitted job =
              record.hasJobSubmitted() ? record.getJobSubmitted() : record.getJobRestarted();
          JobSubmitted previous = submissionsById.put(job.getRequest().getJobId(), job);
          Invariant.P4_COMMITTED_TASKS_ARE_NOT_RERUN.check(
              record.hasJobSubmitted()
                  || !job.getTaskCodeId().equals(previous.getTaskCodeId())
                  || (job.getRecomputationCount() > previous.getRecomputationCount()
                      && damagedStagingUris.contains(previous.getPlan().getStagingUri())),
              () -> job.getRequest().getJobId() + " was restarted under the same task code");
        }
      }
    }
  }

  void onRecordsConfirmed(long leader, long recordCount) {
    confirmedCountsByLeader.put(leader, recordCount);
    Invariant.LOG_IS_LINEAR.check(
        writtenCountsByLeader.getOrDefault(leader, 0L) >= recordCount,
        () -> "confirmed records are not in the log");
  }

  void onElection(LogPosition fence, StateMachine recovered) {
    StateMachine expected = new StateMachine(CoreConfig.DEFAULT, new SplittableRandom(0));
    batches.stream()
        .takeWhile(batch -> !batch.getPosition().equals(fence))
        .forEach(batch -> parseRecords(batch.getRecordsList()).forEach(expected::replay));
    Invariant.RECOVERY_IS_EXACT.check(
        parseRecords(recovered.createSnapshot()).equals(parseRecords(expected.createSnapshot())),
        () -> "the recovered state differs from a full replay");
  }

  private static List<LogRecord> parseRecords(Iterable<ByteString> records) {
    return StreamSupport.stream(records.spliterator(), false).map(LogRecords::parseRecord).toList();
  }
}
