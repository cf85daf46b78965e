package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Stage;
import java.util.HashMap;
import java.util.Map;

/**
 * The one rule for work that only serves speed: it starts if it is expected to end clearly sooner
 * than what it replaces, and while its job's budget lasts.
 */
public final class CostRule {
  /** A smaller gain is scheduling noise, however short the tasks are. */
  private static final double MIN_GAIN_MILLIS = 250;

  private static final double MIN_GAIN_FRACTION = 0.1;

  /** Of the job's expected slot time. It bounds the waste when every measurement misleads. */
  private static final double BUDGET_FRACTION = 0.25;

  private static final int MIN_BUDGET_ACTIONS = 4;

  /**
   * Congestion lengthens the reducers and with them the budget, while each rerun adds to the
   * congestion. Reruns that replace the output of live workers are therefore counted too.
   */
  private static final double MAX_REPLACED_MAP_FRACTION = 0.2;

  private static final class Spending {
    private int replacedMapCount;
    private int actionCount;
    private double slotMillis;
  }

  private final Cluster cluster;
  private final Map<Job, Spending> spendingByJob = new HashMap<>();

  public CostRule(Cluster cluster) {
    this.cluster = cluster;
  }

  public void removeJob(Job job) {
    spendingByJob.remove(job);
  }

  /** Returns whether the stage has so many tasks queued that postponing an action costs nothing. */
  boolean canPostpone(Stage stage) {
    return stage.getPending().size() >= cluster.getSlotCount();
  }

  static boolean isFaster(double alternativeMillis, double currentMillis) {
    return currentMillis - alternativeMillis
        > MIN_GAIN_MILLIS + MIN_GAIN_FRACTION * alternativeMillis;
  }

  /** Like {@link #trySpend}, for reruns of {@code mapCount} maps whose output is still served. */
  boolean trySpendOnReplacement(Job job, int mapCount, double slotMillis) {
    Spending spending = spendingByJob.computeIfAbsent(job, _ -> new Spending());
    if (spending.replacedMapCount >= MAX_REPLACED_MAP_FRACTION * job.getMaps().getTaskCount()
        || !trySpend(job, slotMillis)) {
      return false;
    }
    spending.replacedMapCount += mapCount;
    return true;
  }

  /** Charges an action to the job's budget, unless that is used up. */
  boolean trySpend(Job job, double slotMillis) {
    Spending spending = spendingByJob.computeIfAbsent(job, _ -> new Spending());
    long jobMillis =
        job.getMaps().getTaskCount() * job.getMaps().getDurations().getTypicalMillis()
            + job.getReduces().getTaskCount()
                * (job.getFetchDurations().getTypicalMillis()
                    + job.getReduces().getDurations().getTypicalMillis());
    if (spending.actionCount >= MIN_BUDGET_ACTIONS
        && spending.slotMillis >= BUDGET_FRACTION * (double) jobMillis) {
      return false;
    }
    spending.actionCount++;
    spending.slotMillis += slotMillis;
    return true;
  }
}
