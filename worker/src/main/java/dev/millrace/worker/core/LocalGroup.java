package dev.millrace.worker.core;

import dev.millrace.protocol.PartitionGroups;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TransferKind;
import dev.millrace.protocol.message.TransferTotal;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one {@link StartAttempt}, which are queued on this worker or occupy one slot: a
 * map, or one or more reducers.
 */
final class LocalGroup {
  final LocalJob job;
  final StartAttempt start;

  /** Those that have not ended, and the cancelled ones whose outcome the executor still owes. */
  final List<LocalAttempt> members = new ArrayList<>();

  /** For each member, the part of its ID that all attempts of its task share. */
  final List<AttemptId> taskIds;

  /** The member whose user code started last. It may have ended. */
  LocalAttempt current;

  /** The totals of the shared fetch, and those that the {@link HeartbeatTransfers} has counted. */
  List<TransferTotal> fetchTransfers = List.of();

  List<TransferTotal> measuredFetchTransfers = List.of();

  boolean isSent;

  /** How many executors have started it and then exited. */
  int repetitionCount;

  /** Whether it is being repeated because other members or jobs may have exhausted a limit. */
  boolean isRepeatedForLimit;

  /** Whether it needs an executor of its own, because a shared one exited while it ran. */
  boolean runsAlone;

  /** Whether its executor was told to use minimal buffers. */
  boolean minimizesMemory;

  /** How long the executor has kept running it since its last member was cancelled. */
  long cancelledMillis;

  LocalGroup(LocalJob job, StartAttempt start) {
    this.job = job;
    this.start = start;
    PartitionGroups.listMembers(start).forEach(member -> members.add(new LocalAttempt(member)));
    current = members.getFirst();
    taskIds =
        members.stream()
            .map(member -> member.getId().toBuilder().clearEpoch().clearNumber().build())
            .toList();
  }

  /** Returns the ID of the first member, which names the group's local files. */
  AttemptId getId() {
    return start.getAttempt();
  }

  /** Returns the members that have not been reported as ended. */
  List<LocalAttempt> listRunningMembers() {
    return members.stream().filter(member -> !member.isCancelled).toList();
  }

  boolean isCancelled() {
    return members.stream().allMatch(member -> member.isCancelled);
  }

  @Nullable LocalAttempt findMember(int taskIndex) {
    for (LocalAttempt member : members) {
      if (member.getId().getTaskIndex() == taskIndex) {
        return member;
      }
    }
    return null;
  }

  /** Makes {@code member} the current one, unless it has been before. */
  void startMember(LocalAttempt member, long nowNanos) {
    if (member.startNanos.isEmpty()) {
      member.startNanos = OptionalLong.of(nowNanos);
      member.progress = AttemptProgress.newBuilder().setAttempt(member.getId()).build();
      current = member;
    }
  }

  /** Makes the remaining members start again, after their executor has exited. */
  void prepareRepetition(long nowNanos) {
    repetitionCount++;
    for (LocalAttempt member : members) {
      member.pendingFailure = null;
      member.startNanos = OptionalLong.empty();
      member.progress = member.progress.toBuilder().setPhase(AttemptPhase.WAITING_IN_GROUP).build();
    }
    listRunningMembers().stream().findFirst().ifPresent(first -> startMember(first, nowNanos));
  }

  /** Stores a report. Several members may report the shared fetch in turn. */
  void setProgress(LocalAttempt member, AttemptProgress progress, List<TransferTotal> transfers) {
    // User code can write reports too, and must not speak for another job's attempt.
    AttemptProgress.Builder own = progress.toBuilder().setAttempt(member.getId()).clearTransfers();
    List<TransferTotal> fetches = new ArrayList<>();
    for (TransferTotal total : transfers) {
      if (total.getKind() == TransferKind.SHUFFLE_FETCH) {
        fetches.add(total);
      } else {
        own.addTransfers(total);
      }
    }
    member.progress = own.build();
    if (!fetches.isEmpty()) {
      fetchTransfers = fetches;
    }
  }

  /** Adds what {@code member} and the fetch have transferred since the previous call. */
  void measureTransfers(LocalAttempt member, HeartbeatTransfers meter) {
    meter.addGrowth(member.measuredTransfers, member.progress.getTransfersList());
    member.measuredTransfers = member.progress.getTransfersList();
    if (!fetchTransfers.equals(measuredFetchTransfers)) {
      meter.addGrowth(measuredFetchTransfers, fetchTransfers);
      measuredFetchTransfers = fetchTransfers;
    }
  }
}
