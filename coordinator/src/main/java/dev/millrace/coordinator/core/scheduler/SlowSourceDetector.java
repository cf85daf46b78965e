package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.SourceWait;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SequencedCollection;

/** Finds workers that hold up reducers by serving slowly, and reruns their maps elsewhere. */
final class SlowSourceDetector {
  private static final long MIN_WAIT_MILLIS = 750;
  private static final long MIN_HOST_WAIT_MILLIS = 1_000;
  private static final int QUORUM = 2;
  private static final int MAX_REQUIRED_VOTES = 30;
  private static final double HOST_VOTE_FRACTION = 0.6;
  private static final double DOMINANT_WAIT_FRACTION = 0.8;
  private static final int MAX_RELOCATIONS = 2;

  /** A reducer that still lacks the outputs of this many hosts blames none of their gateways. */
  private static final int MAX_SLOW_HOSTS = 3;

  /** The fetches go on during a rerun, so a rerun that loses the race delays the job little. */
  private static final double RERUN_COST_FRACTION = 0.5;

  /** Replacing a source's outputs during the shuffle takes this long even if its maps are short. */
  private static final double MIN_RERUN_COST_MILLIS = 1_500;

  /** A reducer that lacks more than this part of the available outputs has work of its own. */
  private static final double BACKLOG_FRACTION = 0.2;

  /**
   * A request this much slower than all of its reducer's requests together is the source's fault.
   */
  private static final double OUTLIER_RATE_FACTOR = 50;

  /** At most this part of a job's maps is ever recomputed for speed, but always one worker's. */
  private static final double MAX_RERUN_FRACTION = 0.2;

  private final LogicalClock clock;
  private final WorkerPool workers;
  private final LivenessMonitor liveness;
  private final OutputTracker outputs;

  SlowSourceDetector(
      LogicalClock clock, WorkerPool workers, LivenessMonitor liveness, OutputTracker outputs) {
    this.liveness = liveness;
    this.clock = clock;
    this.workers = workers;
    this.outputs = outputs;
  }

  /**
   * Judges the sources in a heartbeat of a fetching reducer. Returns whether it waits only for
   * unfinished maps, or for sources that others also find slow.
   */
  boolean judgeFetch(Attempt reducer, AttemptProgress report) {
    Job job = reducer.job;
    long fetchMillis = reducer.computeStepMillis(clock.getActiveMillis());
    long minWaitMillis =
        Math.max(MIN_WAIT_MILLIS, reducer.computeSignificantWaitMillis(clock.getActiveMillis()));
    int backlog = job.availableOutputCount - job.relocatingCount - report.getFetchedMapCount();
    boolean hasBacklog = backlog > BACKLOG_FRACTION * job.availableOutputCount;
    boolean blocked = !hasBacklog && job.countAwaitedMaps() > 0;
    if (!job.hasBackupsEnabled() || reducer.worker.problem != null) {
      return blocked;
    }
    double totalRate = (double) report.getProcessedBytes() / (double) Math.max(1, fetchMillis);
    for (SourceWait wait : report.getSourceWaitsList()) {
      List<Participant> holders =
          wait.getElapsedMillis() < minWaitMillis ? List.of() : findHolders(job, wait);
      if (holders.isEmpty()) {
        continue;
      }
      boolean isLast =
          wait.getUsesGateway()
              ? backlog < MAX_SLOW_HOSTS * countOutputs(holders)
              : !hasBacklog || backlog < 2 * countOutputs(holders);
      boolean isOutlier =
          OUTLIER_RATE_FACTOR * (double) wait.getReceivedBytes() / wait.getElapsedMillis()
              < totalRate;
      if ((isLast || isOutlier) && blameSource(reducer, holders, wait, backlog)) {
        blocked |= isLast;
      }
    }
    return blocked;
  }

  /** Starts to recompute a worker's outputs elsewhere. */
  void relocateOutputs(Participant holder) {
    Job job = holder.job;
    if (workers.getHealthyCount() == 0
        || (liveness.isMassSilence() && !liveness.isSilentOutlier(holder.worker))
        || job.ledger.hasNondeterministicMaps()
        || holder.worker.equals(job.anchor)
        || job.speculativeRerunCount > MAX_RERUN_FRACTION * job.maps.tasks.size()) {
      return;
    }
    for (Attempt output : holder.outputs) {
      // The limit ends the search for an output that is slow to fetch wherever it is.
      if (!output.task.relocating
          && !output.task.anchored
          && output.task.relocationCount < MAX_RELOCATIONS
          && !holdsLastReplica(holder.worker, output.task)) {
        output.task.relocationCount++;
        output.task.avoidWorker(holder.worker);
        job.speculativeRerunCount++;
        outputs.startRelocation(output.task, AttemptReason.SLOW_SOURCE);
      }
    }
  }

  /** Returns whether a rerun would have to read the map's whole input through the slow host. */
  private boolean holdsLastReplica(Worker holder, Task map) {
    List<String> otherHosts = map.hosts.stream().filter(host -> !host.equals(holder.host)).toList();
    return otherHosts.size() < map.hosts.size()
        && workers.getHostHealth(holder.host) != Host.Health.DOWN
        && otherHosts.stream().anyMatch(host -> workers.getHostHealth(host) != Host.Health.HEALTHY)
        && !workers.hasReadableReplica(otherHosts);
  }

  /** Returns the holders of output that a request waits for. */
  private List<Participant> findHolders(Job job, SourceWait wait) {
    Worker source = workers.findById(wait.getWorkerId());
    if (source == null) {
      return List.of();
    }
    List<Participant> holders =
        listHolders(
            job, wait.getUsesGateway() ? workers.getFailureDomain(source) : List.of(source));
    // A gateway may be waiting for one other worker, which the direct requests will then identify.
    boolean isAmbiguous =
        wait.getUsesGateway() && (holders.size() == 1 || hasIsolatedSilence(holders));
    return isAmbiguous ? List.of() : holders;
  }

  /** A congested link silences a host's workers in turn, and a paused process only one. */
  private boolean hasIsolatedSilence(List<Participant> holders) {
    return holders.stream().anyMatch(holder -> holder.worker.silent)
        && holders.stream()
                .filter(
                    holder ->
                        holder.worker.silent
                            || holder.worker.recentlySilentUntilMillis > clock.getActiveMillis())
                .count()
            == 1;
  }

  private static List<Participant> listHolders(Job job, Collection<Worker> candidates) {
    return candidates.stream()
        .map(job.participants::get)
        .filter(Objects::nonNull)
        .filter(holder -> !holder.outputs.isEmpty())
        .toList();
  }

  /** Counts a complaint, and returns whether other evidence supports it. */
  private boolean blameSource(
      Attempt reducer, List<Participant> holders, SourceWait wait, int backlog) {
    Job job = reducer.job;
    long nowMillis = clock.getActiveMillis();
    long ownFetchMillis = reducer.projectFetchMillis(nowMillis);
    // Under overload some host is always last, but it takes only a part of the whole fetch.
    boolean dominatesFetch =
        wait.getElapsedMillis()
            > Math.max(
                (double) Math.max(MIN_HOST_WAIT_MILLIS, job.fetchDurations.getTypicalMillis()),
                DOMINANT_WAIT_FRACTION * (double) ownFetchMillis);
    if (wait.getUsesGateway() && !dominatesFetch) {
      return false;
    }
    // The workers of a host share its link and disks, so the first collects complaints for all.
    SequencedCollection<Worker> domain = workers.getFailureDomain(holders.getFirst().worker);
    int reporterCount = domain.getFirst().slowFetchReporters.addReport(reducer.worker, nowMillis);
    if (reporterCount < Math.min(QUORUM, job.reduces.tasks.size())
        && !holders.getFirst().worker.isSuspect()) {
      return false;
    }
    List<Participant> hostHolders = listHolders(job, domain);
    List<Participant> blamed =
        dominatesFetch && !hasIsolatedSilence(hostHolders) ? hostHolders : holders;
    // A rerun may displace reducers, which lose their fetch and then repeat it.

    double costMillis =
        Math.max(
            MIN_RERUN_COST_MILLIS,
            RERUN_COST_FRACTION * estimateRerunMillis(blamed) + 2.0 * (double) ownFetchMillis);
    double delayMillis = estimateRemainingMillis(holders, wait, backlog);
    if (dominatesFetch) {
      // The source sets the pace, so each queued wave of reducers would wait as long.
      delayMillis +=
          (wait.getElapsedMillis() + delayMillis)
              * job.reduces.pending.size()
              / job.reduces.running.size();
    }
    int requiredVotes =
        Math.clamp(
            job.locations.getSubscriberCount() / 5,
            Math.min(QUORUM, job.locations.getSubscriberCount()),
            MAX_REQUIRED_VOTES);
    if (blamed.size() > 1) {
      // Some host is always the slowest. One whose link has failed holds up nearly every reducer.
      requiredVotes =
          Math.max(requiredVotes, (int) (HOST_VOTE_FRACTION * job.locations.getSubscriberCount()));
    }
    if (delayMillis > costMillis
        && domain.getFirst().rerunVoters.addReport(reducer.worker, nowMillis) >= requiredVotes) {
      for (Participant holder : blamed) {
        if (workers.reportSlowness(holder, Worker.Problem.SLOW_SHUFFLE)) {
          relocateOutputs(holder);
        }
      }
    }
    return true;
  }

  /** Returns the rest of a request's time. It lacks at most {@code backlog} segments. */
  private static double estimateRemainingMillis(
      List<Participant> holders, SourceWait wait, int backlog) {
    if (wait.getReceivedBytes() == 0) {
      return wait.getElapsedMillis();
    }
    double totalBytes =
        (double) holders.stream().mapToLong(holder -> holder.storedBytes).sum()
            / holders.getFirst().job.reduces.tasks.size();
    double remainingBytes =
        Math.min(
            totalBytes - (double) wait.getReceivedBytes(),
            totalBytes * backlog / countOutputs(holders));
    return wait.getElapsedMillis() * Math.max(0, remainingBytes) / (double) wait.getReceivedBytes();
  }

  private double estimateRerunMillis(List<Participant> holders) {
    int otherSlotCount =
        workers.getSlotCount() - holders.stream().mapToInt(holder -> holder.worker.slotCount).sum();
    return (double) holders.getFirst().job.maps.durations.getTypicalMillis()
        * Math.ceilDiv(countOutputs(holders), Math.max(1, otherSlotCount));
  }

  private static int countOutputs(List<Participant> holders) {
    return holders.stream().mapToInt(holder -> holder.outputs.size()).sum();
  }
}
