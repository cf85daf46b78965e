package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/**
 * An ended job's attempts. They are converted to views over several ticks, so that a large job does
 * not stall the event loop; its scheduling state is then released.
 */
public final class FinalTimeline {
  private static final int ATTEMPTS_PER_TICK = 500;

  private final List<AttemptView> views;
  private final int attemptCount;
  private Iterator<Attempt> remaining;

  FinalTimeline(
      List<AttemptView> inheritedWinners, Collection<Attempt> attempts, LogicalClock clock) {
    views = new ArrayList<>(inheritedWinners);
    attemptCount = inheritedWinners.size() + attempts.size();
    remaining = attempts.iterator();
    convertGradually(clock);
  }

  public static FinalTimeline createEmpty(LogicalClock clock) {
    return new FinalTimeline(List.of(), List.of(), clock);
  }

  public int getAttemptCount() {
    return attemptCount;
  }

  public List<AttemptView> listAttempts() {
    convertAttempts(attemptCount);
    return Collections.unmodifiableList(views);
  }

  private void convertGradually(LogicalClock clock) {
    convertAttempts(ATTEMPTS_PER_TICK);
    if (remaining.hasNext()) {
      clock.scheduleTimer(1, () -> convertGradually(clock));
    } else {
      remaining = Collections.emptyIterator();
    }
  }

  private void convertAttempts(int maxCount) {
    for (int count = 0; count < maxCount && remaining.hasNext(); count++) {
      views.add(remaining.next().toView());
    }
  }
}
