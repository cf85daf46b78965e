package dev.millrace.coordinator.core.status;

import dev.millrace.coordinator.core.graph.AttemptTally;
import dev.millrace.coordinator.core.view.AttemptCounts;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.TaskCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The scheduler's part of a job's status.
 *
 * @param isStalled whether it has work but cannot do any
 */
public record JobActivity(
    TaskCounts maps,
    TaskCounts reduces,
    double progress,
    @Nullable EndEstimate end,
    boolean isStalled,
    @Nullable String waitingFor,
    AttemptCounts attempts,
    List<AttemptView> recentFailures) {
  /** The activity of a job that ended under a previous leader. */
  public static final JobActivity NONE =
      new JobActivity(
          new TaskCounts(0, 0, 0),
          new TaskCounts(0, 0, 0),
          0,
          null,
          false,
          null,
          new AttemptTally().toView(),
          List.of());
}
