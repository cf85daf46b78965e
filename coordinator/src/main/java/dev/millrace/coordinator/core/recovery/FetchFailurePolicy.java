package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.Attachable;
import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.ReportWindow;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.Colocation;
import dev.millrace.coordinator.core.graph.ExtraWorkGate;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.ProgressMeter;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.shuffle.MapOutputReplica;
import dev.millrace.coordinator.core.shuffle.MapOutputTracker;
import dev.millrace.coordinator.core.shuffle.OutputHolder;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.message.FetchFailed;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Decides from failed fetches whether the source or the reducer is at fault.
 *
 * <p>A source that several workers cannot reach, and that serves nobody, is unreachable. The {@link
 * SlowSourcePolicy} may then replace its outputs, and after a timeout this policy does so at any
 * cost. A reducer that is stuck alone is moved, and if that does not help, the source's maps rerun.
 * Tasks that keep being escalated join the job's {@link Colocation}, so every job ends.
 *
 * <p>A saturated cluster also delays fetches, and every reaction adds load. So only a reducer that
 * receives nothing is stuck, and its timeout is longer while the source serves others or either
 * disk is saturated.
 */
public final class FetchFailurePolicy {
  private static final int QUORUM = 3;
  private static final int MIN_QUORUM = 2;
  private static final long REPORT_WINDOW_MILLIS = 3_000;
  private static final long MIN_FAILURE_MILLIS = 900;
  private static final long MIN_STUCK_MILLIS = 3_500;
  private static final long BUSY_STUCK_MILLIS = 60_000;
  private static final long UNREACHABLE_TIMEOUT_MILLIS = 8_000;
  private static final int MAX_REDUCER_MOVES = 2;
  private static final int MAX_RERUNS_BEFORE_COLOCATION = 2;

  /** A reducer that fails on more sources than this, and on most workers, is not counted. */
  private static final int MAX_FAILING_SOURCES = 2;

  private static final class JobFailures {
    /** For each fetching reducer, its reports by the ID of the source. */
    private final Map<Attempt, Map<String, ReportWindow>> reportsByReducer = new HashMap<>();

    /** How often a stuck fetch has moved a reduce, or has discarded a map's output. */
    private final Map<Task, Integer> escalationCounts = new HashMap<>();

    private int getEscalationCount(Task task) {
      return escalationCounts.getOrDefault(task, 0);
    }

    /** Returns the new count. */
    private int countEscalation(Task task) {
      return escalationCounts.merge(task, 1, Integer::sum);
    }
  }

  private static final Attachable.Key<JobFailures> FAILURES =
      new Attachable.Key<>(JobFailures::new);

  /** For a source, the workers that cannot fetch from it. */
  private static final Attachable.Key<ReportWindow> REPORTERS =
      new Attachable.Key<>(() -> new ReportWindow(REPORT_WINDOW_MILLIS));

  private final LogicalClock clock;
  private final Cluster cluster;
  private final TaskGraph graph;
  private final MapOutputTracker catalog;
  private final ExtraWorkGate gate;
  private long reportCount;

  public FetchFailurePolicy(
      LogicalClock clock,
      Cluster cluster,
      TaskGraph graph,
      MapOutputTracker catalog,
      ExtraWorkGate gate) {
    this.clock = clock;
    this.cluster = cluster;
    this.graph = graph;
    this.catalog = catalog;
    this.gate = gate;
  }

  public long getReportCount() {
    return reportCount;
  }

  public void removeAttempt(Attempt attempt) {
    attempt.getJob().getAttachment(FAILURES).reportsByReducer.remove(attempt);
  }

  /** Returns the IDs of the workers from which a fetching reducer has failed to fetch. */
  public Set<String> getFailingSources(Attempt reducer) {
    JobFailures failures = reducer.getJob().getAttachment(FAILURES);
    return reducer.isFetching()
        ? failures.reportsByReducer.getOrDefault(reducer, Map.of()).keySet()
        : Set.of();
  }

  /** Returns for how long a source has been known to be unreachable, or 0. */
  long getUnreachableMillis(Worker source) {
    ReportWindow reporters = source.getAttachment(REPORTERS);
    return !reporters.isEmpty() && source.getFault() == Worker.Fault.UNREACHABLE
        ? MIN_FAILURE_MILLIS + reporters.getDurationMillis(clock.getActiveMillis())
        : 0;
  }

  /** Clears the fault of an unreachable source that has served since its failures stopped. */
  public void onHeartbeat(Worker source) {
    ReportWindow reporters = source.getAttachment(REPORTERS);
    if (!reporters.isEmpty() && source.hasDeliveredSince(reporters.getLastReportMillis() + 1)) {
      reporters.clear();
      cluster.clearFault(source, Worker.Fault.UNREACHABLE);
    }
  }

  public void onFetchFailed(Worker worker, FetchFailed report) {
    reportCount++;
    Attempt reducer = graph.findAttempt(worker, report.getReporter());
    Worker source = cluster.findWorker(report.getSourceWorkerId());
    if (reducer == null || source == null || !reducer.isFetching()) {
      return;
    }
    Job job = reducer.getJob();
    OutputHolder holder = catalog.findHolder(job, source);
    if (holder == null
        || holder.listOutputs().stream().allMatch(output -> output.task().needsResult())) {
      return;
    }
    long nowMillis = clock.getActiveMillis();
    JobFailures failures = job.getAttachment(FAILURES);
    ReportWindow ownReports =
        failures
            .reportsByReducer
            .computeIfAbsent(reducer, _ -> new HashMap<>())
            .computeIfAbsent(source.getId(), _ -> new ReportWindow(REPORT_WINDOW_MILLIS));
    ownReports.addReport(worker, nowMillis);
    if (source.isSilent()) {
      return; // The liveness monitor decides whether it is lost.
    }
    ProgressMeter meter = reducer.getProgress();
    long failingMillis = ownReports.getDurationMillis(nowMillis);
    long stalledMillis = Math.min(failingMillis, nowMillis - meter.getLastReceiptMillis());
    boolean isBusy =
        source.hasDeliveredSince(nowMillis - MIN_FAILURE_MILLIS)
            || source.getHost().hasSaturatedDisk()
            || worker.getHost().hasSaturatedDisk();
    String message = "Cannot fetch from worker " + source.getId() + ": " + report.getMessage();
    if (!isBusy && failingMillis >= MIN_FAILURE_MILLIS && isConfirmedByQuorum(reducer, source)) {
      if (getUnreachableMillis(source) >= UNREACHABLE_TIMEOUT_MILLIS) {
        replaceOutputs(holder, false, message);
      }
    } else if (stalledMillis
        >= Math.max(
            isBusy ? BUSY_STUCK_MILLIS : MIN_STUCK_MILLIS, meter.getStepMillis(nowMillis) / 2)) {
      ownReports.clear();
      escalateStuckFetch(reducer, holder, message);
    }
  }

  private boolean isConfirmedByQuorum(Attempt reducer, Worker source) {
    Job job = reducer.getJob();
    boolean countsTowardQuorum =
        reducer.getWorker().getFault() != Worker.Fault.CANNOT_FETCH
            && getFailingSources(reducer).size()
                <= Math.max(MAX_FAILING_SOURCES, cluster.getWorkerCount() / 2);
    int quorum =
        Math.clamp(
            Math.min(catalog.countFetchingWorkers(job), cluster.getWorkerCount() - 1),
            MIN_QUORUM,
            QUORUM);
    return countsTowardQuorum
        && !source.equals(job.getColocation().getWorker())
        && source.getAttachment(REPORTERS).addReport(reducer.getWorker(), clock.getActiveMillis())
            >= quorum
        && cluster.reportFault(source, Worker.Fault.UNREACHABLE);
  }

  private void escalateStuckFetch(Attempt reducer, OutputHolder holder, String message) {
    JobFailures failures = reducer.getJob().getAttachment(FAILURES);
    Colocation colocation = reducer.getJob().getColocation();
    Worker colocationWorker = colocation.getWorker();
    Task task = reducer.getTask();
    if (holder.getWorker().equals(reducer.getWorker())) {
      // It cannot reach its own shuffle server, so it is of no use for colocation either.
      if (reducer.getWorker().equals(colocationWorker)) {
        colocation.setWorker(null);
      }
      replaceOutputs(holder, false, message);
    } else if (holder.getWorker().equals(colocationWorker) && holder.getWorker().isUsable()) {
      colocation.addTask(task, clock.getActiveMillis());
      graph.cancelAssignment(reducer.getAssignment(), AttemptState.PREEMPTED, message);
    } else if (!task.isColocated()
        && failures.getEscalationCount(task)
            < Math.min(MAX_REDUCER_MOVES, cluster.getWorkerCount() - 1)) {
      task.avoidWorker(reducer.getWorker());
      if (getFailingSources(reducer).size() > MAX_FAILING_SOURCES) {
        failures.countEscalation(task);
        cluster.reportFault(reducer.getWorker(), Worker.Fault.CANNOT_FETCH);
      } else {
        // If it fails again, the source is at fault.
        failures.escalationCounts.put(task, MAX_REDUCER_MOVES);
      }
      graph.cancelAssignment(reducer.getAssignment(), AttemptState.PREEMPTED, message);
    } else {
      // The first time, the maps rerun in parallel on any other worker.
      boolean colocates =
          failures.countEscalation(task) > MAX_REDUCER_MOVES + 1
              && holder.listOutputs().stream()
                  .anyMatch(output -> failures.getEscalationCount(output.task()) > 0);
      if (colocates && (colocationWorker == null || !colocationWorker.isUsable())) {
        colocation.setWorker(reducer.getWorker());
      }
      replaceOutputs(holder, colocates || task.isColocated(), message);
    }
  }

  private void replaceOutputs(OutputHolder holder, boolean colocates, String message) {
    Job job = holder.getJob();
    JobFailures failures = job.getAttachment(FAILURES);
    cluster.reportFault(holder.getWorker(), Worker.Fault.UNREACHABLE);

    for (MapOutputReplica output : holder.listOutputs()) {
      Task map = output.task();
      if (failures.countEscalation(map) > MAX_RERUNS_BEFORE_COLOCATION || colocates) {
        job.getColocation().addTask(map, clock.getActiveMillis());
      }
      map.avoidWorker(holder.getWorker());
      gate.requireRerun(map);
      if (job.getLedger().hasNondeterministicMaps()) {
        catalog.loseOutput(output, message); // A different version is accepted only for a lost one.
      } else if (!catalog.trySwitchToCopy(output, message)) {
        graph.setOutputState(map, Task.OutputState.REPLACING);
      }
    }
  }
}
