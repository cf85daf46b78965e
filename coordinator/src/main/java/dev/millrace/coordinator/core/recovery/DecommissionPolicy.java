package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Assignment;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.ProgressMeter;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.shuffle.MapOutputTracker;
import dev.millrace.coordinator.core.state.DurableState;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.log.DepartureChanged;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.Decommission;
import dev.millrace.protocol.message.Register;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Moves the attempts that a departing worker cannot finish, and releases the worker once nothing
 * depends on it. See {@code journal/decisions/decommissioning.md}.
 */
public final class DecommissionPolicy {
  private final DurableState state;
  private final Outbox outbox;
  private final LogicalClock clock;
  private final Cluster cluster;
  private final TaskGraph graph;
  private final MapOutputTracker catalog;
  private final Set<Worker> departingWorkers = new LinkedHashSet<>();

  public DecommissionPolicy(
      DurableState state,
      Outbox outbox,
      LogicalClock clock,
      Cluster cluster,
      TaskGraph graph,
      MapOutputTracker catalog) {
    this.state = state;
    this.outbox = outbox;
    this.clock = clock;
    this.cluster = cluster;
    this.graph = graph;
    this.catalog = catalog;
  }

  public static void requestDeparture(Worker worker, long timeoutMillis) {
    worker.sendMessage(
        CoordinatorMessage.newBuilder()
            .setDecommission(Decommission.newBuilder().setRemainingMillis(timeoutMillis)));
  }

  public boolean hasDeparted(String workerId) {
    return state.hasDeparted(workerId);
  }

  public void onRegistration(Worker worker, Register register) {
    if (register.hasDecommission()) {
      onNotice(worker, register.getDecommission());
    } else {
      logDeparture(worker, false);
    }
  }

  public void onNotice(Worker worker, Decommission notice) {
    cluster.announceDeparture(
        worker, Math.clamp(notice.getRemainingMillis(), 0, Integer.MAX_VALUE));
    departingWorkers.add(worker);
    logDeparture(worker, true);
  }

  public void checkWorkers() {
    departingWorkers.removeIf(worker -> !worker.isConnected());
    for (Worker worker : List.copyOf(departingWorkers)) {
      for (Assignment assignment : graph.listAssignments(worker)) {
        assignment.getJob().runIsolated(() -> cancelLateMembers(assignment, worker));
      }
      if (graph.listAssignments(worker).isEmpty() && catalog.countOutputs(worker) == 0) {
        departingWorkers.remove(worker);
        // A successor must find the worker's results and replicas in the log.
        outbox.runWhenDurable(() -> requestDeparture(worker, 0));
      }
    }
  }

  private void cancelLateMembers(Assignment assignment, Worker worker) {
    List<Attempt> members = assignment.listRunningMembers();
    long nowMillis = clock.getActiveMillis();
    double endMillis = nowMillis;
    int keptCount = 0;
    while (keptCount < members.size() && !assignment.isQueued()) {
      endMillis += estimateRemainingMillis(members.get(keptCount), nowMillis);
      if (endMillis > worker.getDepartureMillis()) {
        break;
      }
      keptCount++;
    }
    // The last member is first, so that the worker starts no waiting one.
    for (Attempt attempt : members.subList(keptCount, members.size()).reversed()) {
      graph.cancelAttempt(
          attempt, AttemptState.CANCELLED, "Its worker leaves before it can finish");
    }
  }

  /** Returns 0 while nothing is known, so that an attempt runs until it has been measured. */
  private double estimateRemainingMillis(Attempt attempt, long nowMillis) {
    ProgressMeter meter = attempt.getProgress();
    double typicalMillis = attempt.getStage().getDurations().estimateMedianMillis(attempt);
    if (attempt.isWaitingInGroup()) {
      return typicalMillis;
    }
    if (attempt.isFetching()) {
      Job job = attempt.getJob();
      Stage maps = job.getMaps();
      int waveCount = maps.getPending().size() / Math.max(1, cluster.getHealthySlotCount());
      return (double) waveCount * maps.getDurations().getTypicalMillis()
          + (1 - meter.getFraction()) * meter.getPhaseMillis()
          + typicalMillis;
    }
    return meter.getPhaseMillis() > 0
        ? (1 - meter.getFraction()) * meter.getPhaseMillis()
        : Math.max(0, typicalMillis - meter.getStepMillis(nowMillis));
  }

  private void logDeparture(Worker worker, boolean hasDeparted) {
    if (state.hasDeparted(worker.getId()) != hasDeparted) {
      outbox.appendRecord(
          LogRecord.newBuilder()
              .setDepartureChanged(
                  DepartureChanged.newBuilder()
                      .setWorkerId(worker.getId())
                      .setDeparted(hasDeparted)));
    }
  }
}
