package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.protocol.log.WinnerChosen;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.TaskKind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A job's attempts for display. The oldest are dropped if tasks are retried without end. */
final class Timeline {
  private static final int ATTEMPTS_PER_TASK = 3;
  private static final int EXTRA_ATTEMPTS = 2_000;
  private static final int RECENT_FAILURE_COUNT = 5;

  private final List<AttemptView> inheritedWinners;
  private final SequencedMap<AttemptId, Attempt> attempts;
  private final Deque<AttemptView> recentFailures = new ArrayDeque<>();
  private final int capacity;

  Timeline(JobLedger ledger) {
    inheritedWinners =
        Stream.of(TaskKind.MAP, TaskKind.REDUCE)
            .flatMap(kind -> ledger.getWinners(kind).streamWinners())
            .map(Timeline::toView)
            .toList();
    int taskCount = ledger.getPlan().getSplitsCount() + ledger.getPlan().getReducerCount();
    attempts = LinkedHashMap.newLinkedHashMap(taskCount); // Rehashing would stall the event loop.
    capacity = ATTEMPTS_PER_TASK * taskCount + EXTRA_ATTEMPTS;
  }

  /** Returns the winners that previous leaders logged. */
  List<AttemptView> getInheritedWinners() {
    return inheritedWinners;
  }

  @Nullable Attempt findAttempt(AttemptId id) {
    return attempts.get(id);
  }

  /** Adds an attempt, or replaces the entry from its worker's previous registration. */
  void putAttempt(Attempt attempt) {
    attempts.put(attempt.id, attempt);
    if (attempts.size() > capacity) {
      attempts.pollFirstEntry();
    }
  }

  void addFailure(Attempt attempt) {
    recentFailures.addFirst(attempt.toView());
    if (recentFailures.size() > RECENT_FAILURE_COUNT) {
      recentFailures.removeLast();
    }
  }

  List<AttemptView> listRecentFailures() {
    return List.copyOf(recentFailures);
  }

  /** This timeline must not change afterwards. */
  FinalTimeline toFinalTimeline(LogicalClock clock) {
    return new FinalTimeline(inheritedWinners, attempts.values(), clock);
  }

  List<AttemptView> listAttempts() {
    return Stream.concat(inheritedWinners.stream(), attempts.values().stream().map(Attempt::toView))
        .toList();
  }

  private static AttemptView toView(WinnerChosen winner) {
    AttemptId id = winner.getAttempt();
    return new AttemptView(
        id.getKind(),
        id.getTaskIndex(),
        id.getEpoch(),
        id.getNumber(),
        winner.getWorkerId(),
        id.getNumber() == 0 ? AttemptReason.FIRST : AttemptReason.RETRY,
        AttemptState.SUCCEEDED,
        winner.getStartEpochMillis(),
        winner.getEndEpochMillis(),
        null,
        0,
        null);
  }
}
