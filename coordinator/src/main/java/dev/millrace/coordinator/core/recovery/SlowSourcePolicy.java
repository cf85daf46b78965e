package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.BoundedScan;
import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.LivenessMonitor;
import dev.millrace.coordinator.core.cluster.Resource;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.ProgressMeter;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.shuffle.MapOutputReplica;
import dev.millrace.coordinator.core.shuffle.MapOutputTracker;
import dev.millrace.coordinator.core.shuffle.OutputHolder;
import dev.millrace.coordinator.core.view.AttemptReason;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Applies the {@link CostRule} to map outputs on a silent or slowly sending worker: would reducers
 * get them sooner from copies or from reruns? Their fetches go on meanwhile.
 */
public final class SlowSourcePolicy {
  /** Ends the search for an output that is slow to fetch wherever it is. */
  private static final int MAX_ATTEMPTS_FOR_SPEED = 5;

  private final Cluster cluster;
  private final LivenessMonitor liveness;
  private final TaskGraph graph;
  private final MapOutputTracker catalog;
  private final CostRule costs;
  private final Set<Job> jobsWithSlowSource = new HashSet<>();

  public SlowSourcePolicy(
      Cluster cluster,
      LivenessMonitor liveness,
      TaskGraph graph,
      MapOutputTracker catalog,
      CostRule costs) {
    this.cluster = cluster;
    this.liveness = liveness;
    this.graph = graph;
    this.catalog = catalog;
    this.costs = costs;
  }

  /** Returns whether the last check found some of the job's output on a slow or silent worker. */
  public boolean hasSlowSource(Job job) {
    return jobsWithSlowSource.contains(job);
  }

  public void checkSources() {
    jobsWithSlowSource.clear();
    for (Worker worker : List.copyOf(cluster.getSuspectWorkers())) {
      if (worker.isSilent() || worker.isSlow(Resource.OUTBOUND_LINK)) {
        for (OutputHolder holder : catalog.listHolders(worker)) {
          holder.getJob().runIsolated(() -> checkHolder(holder));
        }
      }
    }
  }

  private void checkHolder(OutputHolder holder) {
    Job job = holder.getJob();
    Worker worker = holder.getWorker();
    if (holder.getOutputCount() > 0) {
      jobsWithSlowSource.add(job);
    }
    boolean isDead = liveness.isProbablyDead(worker);
    if (!job.hasBackupsEnabled()
        || !job.needsMapOutput()
        || costs.canPostpone(job.getMaps())
        || !(isDead || worker.isSlow(Resource.OUTBOUND_LINK))) {
      return;
    }
    double waitMillis =
        isDead
            ? Double.POSITIVE_INFINITY
            : estimateUnfetchedBytes(holder) / worker.getSlowRate(Resource.OUTBOUND_LINK);
    double refetchMillis = isDead ? 0 : waitMillis * worker.getSpeed(Resource.OUTBOUND_LINK);
    if (!CostRule.isFaster(refetchMillis, waitMillis)) {
      return;
    }
    String cause = "The worker is avoided, because " + worker.describeProblem();
    catalog.switchToCopies(holder, cause);
    if (!mayRerunMaps(holder, isDead)) {
      return;
    }
    List<Task> maps =
        holder.listOutputs().stream()
            .map(MapOutputReplica::task)
            .filter(map -> isReplaceable(map, isDead))
            .toList();
    double mapMillis = (double) job.getMaps().getDurations().getTypicalMillis();
    double rerunMillis = mapMillis * Math.ceilDiv(maps.size(), cluster.getHealthySlotCount());
    if (!maps.isEmpty()
        && CostRule.isFaster(rerunMillis + refetchMillis, waitMillis)
        && (isDead
            ? costs.trySpend(job, mapMillis * maps.size())
            : costs.trySpendOnReplacement(job, maps.size(), mapMillis * maps.size()))) {
      for (Task map : maps) {
        map.avoidWorker(worker);
        graph.setOutputState(map, Task.OutputState.REPLACING, AttemptReason.SLOW_SOURCE);
      }
    }
  }

  private boolean mayRerunMaps(OutputHolder holder, boolean isDead) {
    Job job = holder.getJob();
    return cluster.getHealthyWorkerCount() > 0
        && (isDead || !liveness.isOverloaded())
        && !job.getLedger().hasNondeterministicMaps()
        && !holder.getWorker().equals(job.getColocation().getWorker());
  }

  /** A rerun gains nothing if it would have to read its input through a slow link too. */
  private static boolean isReplaceable(Task map, boolean isDead) {
    return map.getOutputState() == Task.OutputState.AVAILABLE
        && !map.isColocated()
        && map.getStartedCount() < MAX_ATTEMPTS_FOR_SPEED
        && (isDead || !map.getJob().getInput().hasOnlySlowReplicas(map));
  }

  /** Assumes that the holder's segments are the last that each reducer gets. */
  private static double estimateUnfetchedBytes(OutputHolder holder) {
    Job job = holder.getJob();
    long receivedBytes = 0;
    long receivedCount = 0;
    long lackingCount = 0;
    List<Attempt> sample = job.getFetchingReducers().stream().limit(BoundedScan.LIMIT).toList();
    for (Attempt reducer : sample) {
      ProgressMeter meter = reducer.getProgress();
      receivedBytes +=
          meter.getSizeBytes()
              * meter.getFetchedMapCount()
              / Math.max(1, job.getMaps().getTaskCount());
      receivedCount += meter.getFetchedMapCount();
      lackingCount +=
          Math.clamp(
              job.getAvailableOutputCount() - meter.getFetchedMapCount(),
              0,
              holder.getOutputCount());
    }
    double segmentCount =
        (double) lackingCount * job.getFetchingReducers().size() / Math.max(1, sample.size())
            + (double) holder.getOutputCount() * job.getReduces().getPending().size();
    // Workers fold aggregates when they merge outputs, so a segment can be smaller than its file
    // shows.
    double segmentBytes =
        receivedCount > 0
            ? (double) receivedBytes / (double) receivedCount
            : (double) holder.getStoredBytes()
                / Math.max(1, holder.getOutputCount())
                / Math.max(1, job.getReduces().getTaskCount());
    return segmentCount * segmentBytes;
  }
}
