package dev.millrace.coordinator.core.graph;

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
import java.util.List;
import java.util.stream.Stream;

/** A job's attempts, for display only. The oldest are dropped if tasks are retried without end. */
public final class Timeline {
  private static final int ATTEMPTS_PER_TASK = 3;
  private static final int EXTRA_ATTEMPTS = 2_000;
  private static final int RECENT_FAILURE_COUNT = 5;

  /** The winners that previous leaders logged. */
  private final List<AttemptView> inheritedWinners;

  private final Deque<Attempt> attempts = new ArrayDeque<>();
  private final Deque<AttemptView> recentFailures = new ArrayDeque<>();
  private final int capacity;

  Timeline(JobLedger ledger) {
    inheritedWinners =
        Stream.of(TaskKind.MAP, TaskKind.REDUCE)
            .flatMap(kind -> ledger.getWinners(kind).streamWinners())
            .map(Timeline::toView)
            .toList();
    capacity =
        ATTEMPTS_PER_TASK * (ledger.getPlan().getSplitsCount() + ledger.getPlan().getReducerCount())
            + EXTRA_ATTEMPTS;
  }

  public List<AttemptView> listRecentFailures() {
    return List.copyOf(recentFailures);
  }

  public List<AttemptView> listAttempts() {
    return Stream.concat(inheritedWinners.stream(), attempts.stream().map(Attempt::toView))
        .toList();
  }

  /** This timeline must not change afterwards. */
  public FinalTimeline toFinalTimeline(LogicalClock clock) {
    return new FinalTimeline(inheritedWinners, attempts, clock);
  }

  void addAttempt(Attempt attempt) {
    attempts.addLast(attempt);
    if (attempts.size() > capacity) {
      attempts.removeFirst();
    }
  }

  void addFailure(Attempt attempt) {
    recentFailures.addFirst(attempt.toView());
    if (recentFailures.size() > RECENT_FAILURE_COUNT) {
      recentFailures.removeLast();
    }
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
        null,
        null,
        null);
  }
}
