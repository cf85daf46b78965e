package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.LivenessMonitor;
import dev.millrace.coordinator.core.cluster.Resource;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.ExtraWorkGate;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.shuffle.MapOutputReplica;
import dev.millrace.coordinator.core.shuffle.MapOutputTracker;
import dev.millrace.coordinator.core.shuffle.OutputHolder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Replaces the map outputs of a slow, silent or unreachable worker by their copies, and asks the
 * {@link ExtraWorkGate} for reruns if reducers would get the rest sooner. Fetches go on meanwhile.
 * A worker that is merely backlogged is relieved by its copies alone.
 */
public final class SlowSourcePolicy {
  // Reruns do not wait for idle capacity if fetching would take this many times as long, and at
  // least this long. The reducers that wait for the source would otherwise count as the load.
  private static final int LARGE_GAIN_FACTOR = 10;
  private static final long MIN_LARGE_GAIN_MILLIS = 60_000;

  private enum Gain {
    NONE,
    SMALL,
    LARGE
  }

  private final Cluster cluster;
  private final LivenessMonitor liveness;
  private final MapOutputTracker catalog;
  private final ExtraWorkGate gate;
  private final Set<Job> jobsWithSlowSource = new HashSet<>();

  public SlowSourcePolicy(
      Cluster cluster, LivenessMonitor liveness, MapOutputTracker catalog, ExtraWorkGate gate) {
    this.cluster = cluster;
    this.liveness = liveness;
    this.catalog = catalog;
    this.gate = gate;
  }

  /** Returns whether the last check found some of the job's output on such a worker. */
  public boolean hasSlowSource(Job job) {
    return jobsWithSlowSource.contains(job);
  }

  public void checkSources(List<Worker> backloggedSources) {
    jobsWithSlowSource.clear();
    for (Worker worker : backloggedSources) {
      for (OutputHolder holder : catalog.listHolders(worker)) {
        holder.getJob().runIsolated(() -> relieveHolder(holder));
      }
    }
    for (Worker worker : List.copyOf(cluster.getSuspectWorkers())) {
      if (worker.getServingSpeed() < 1) {
        for (OutputHolder holder : catalog.listHolders(worker)) {
          holder.getJob().runIsolated(() -> checkHolder(holder));
        }
      }
    }
  }

  private void relieveHolder(OutputHolder holder) {
    if (!holder.getJob().getFetchingReducers().isEmpty()) {
      holder.markBacklogged();
      holder
          .listOutputs()
          .forEach(output -> catalog.trySwitchToCopy(output, "Many fetches wait for the worker"));
    }
  }

  private void checkHolder(OutputHolder holder) {
    Job job = holder.getJob();
    Worker worker = holder.getWorker();
    if (gate.isOpenFor(job.getMaps()) && job.needsMapOutput()) {
      String cause = "The worker is avoided, because " + worker.describeProblem();
      holder.listOutputs().forEach(output -> catalog.trySwitchToCopy(output, cause));
      if (cluster.getHealthyWorkerCount() > 0 && !job.getLedger().hasNondeterministicMaps()) {
        requestReruns(holder);
      }
    }
    if (holder.getOutputCount() > 0) {
      jobsWithSlowSource.add(job);
    }
  }

  private void requestReruns(OutputHolder holder) {
    Worker worker = holder.getWorker();
    boolean isDown = liveness.isUnresponsive(worker);
    // A rerun gains nothing if it would have to read its input through a slow link too.
    List<Task> maps =
        holder.listOutputs().stream()
            .map(MapOutputReplica::task)
            .filter(map -> map.getOutputState() == Task.OutputState.AVAILABLE)
            .filter(map -> isDown || !map.getJob().getInput().hasOnlySlowReplicas(map))
            .toList();
    Gain gain = isDown ? Gain.SMALL : estimateGain(holder, maps.size());
    if (gain != Gain.NONE) {
      maps.forEach(
          map ->
              gate.requestRerun(
                  map, worker, gain == Gain.LARGE, () -> worker.getServingSpeed() < 1));
    }
  }

  private Gain estimateGain(OutputHolder holder, int rerunCount) {
    Worker worker = holder.getWorker();
    Resource bottleneck =
        worker.isSlow(Resource.DISK) && worker.isServingFromDisk()
            ? Resource.DISK
            : Resource.OUTBOUND_LINK;
    Stage reduces = holder.getJob().getReduces();
    // Extra work must not cause more of it.
    boolean servesOnlyBackups =
        reduces.getWinners().getWinnerCount() > 0
            && holder.getJob().getFetchingReducers().stream().allMatch(Attempt::isSpeculative);
    if (!worker.isSlow(bottleneck) || servesOnlyBackups) {
      return Gain.NONE;
    }
    double finishedFraction =
        (double) reduces.getWinners().getWinnerCount() / reduces.getTaskCount();
    double waitMillis =
        (1 - finishedFraction) * (double) holder.getStoredBytes() / worker.getSlowRate(bottleneck);
    double rerunMillis =
        (double) holder.getJob().getMaps().getDurations().getTypicalMillis()
            * Math.ceilDiv(rerunCount, cluster.getHealthySlotCount());
    double alternativeMillis = rerunMillis + waitMillis * worker.getSpeed(bottleneck);
    if (waitMillis > Math.max(MIN_LARGE_GAIN_MILLIS, LARGE_GAIN_FACTOR * alternativeMillis)) {
      return Gain.LARGE;
    }
    return ExtraWorkGate.isFaster(alternativeMillis, waitMillis) ? Gain.SMALL : Gain.NONE;
  }
}
