package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.SourceWait;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Finds workers and hosts that hold up reducers by serving slowly, and replaces their outputs.
 *
 * <p>Under overload some source is always last, and replacing it adds load. So a source is replaced
 * only when it has delayed the average reducer by more than the replacement would. The reactions
 * then cost no more than the delays that caused them. See {@code journal/hosts.md}.
 */
final class SlowSourceDetector {
  private static final long MIN_WAIT_MILLIS = 750;
  private static final int QUORUM = 2;
  private static final int MAX_RELOCATIONS = 2;

  /** A reducer that still lacks the outputs of this many hosts blames none of their gateways. */
  private static final int MAX_SLOW_HOSTS = 3;

  /** The fetches go on during a rerun, so a rerun that loses the race delays the job little. */
  private static final double RERUN_COST_FRACTION = 0.5;

  private static final double MIN_RERUN_COST_MILLIS = 1_000;
  private static final double MIN_SWITCH_COST_MILLIS = 100;

  /** Limits how much of a request's remaining time, relative to its past, counts in advance. */
  private static final double MAX_EXTRAPOLATION_FACTOR = 10;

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
  boolean judgeFetch(Attempt reducer, AttemptProgress report, long intervalMillis) {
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
    Set<SourceDelay> charged = new HashSet<>();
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
      if (isLast || isOutlier) {
        double delayMillis =
            ((isLast ? 1 : 0) + computeRemainingFactor(holders, wait, backlog))
                * (double) Math.min(intervalMillis, MIN_WAIT_MILLIS)
                / job.fetchingReducers.size();
        blocked |= blameSource(reducer, holders, delayMillis, charged) && isLast;
      }
    }
    return blocked;
  }

  /**
   * Replaces a suspect worker's outputs: by their copies, or else by reruns if {@code mayRerun}.
   */
  void replaceOutputs(Participant holder, boolean mayRerun) {
    Job job = holder.job;
    outputs.switchToCopies(holder);
    if (!mayRerun
        || workers.getHealthyCount() == 0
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
        && workers.hosts.getHostHealth(holder.host) != Host.Health.DOWN
        && workers.hosts.hasOnlyUnhealthyReplicas(otherHosts);
  }

  /** Returns the holders of output that a request waits for. */
  private List<Participant> findHolders(Job job, SourceWait wait) {
    Worker source = workers.findById(wait.getWorkerId());
    if (source == null) {
      return List.of();
    }
    List<Participant> holders =
        listHolders(
            job, wait.getUsesGateway() ? workers.hosts.getFailureDomain(source) : List.of(source));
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

  /**
   * Charges a delay to a source and its host, unless they are in {@code charged}. Returns whether
   * other evidence supports the complaint.
   */
  private boolean blameSource(
      Attempt reducer, List<Participant> holders, double delayMillis, Set<SourceDelay> charged) {
    Job job = reducer.job;
    Worker source = holders.getFirst().worker;
    Map<SourceDelay, List<Participant>> suspects = new LinkedHashMap<>();
    List<Participant> hostHolders = listHolders(job, workers.hosts.getFailureDomain(source));
    if (hostHolders.size() > 1 && !hasIsolatedSilence(hostHolders)) {
      suspects.put(
          job.delaysByHost.computeIfAbsent(source.host, _ -> new SourceDelay()), hostHolders);
    }
    if (holders.size() == 1) {
      suspects.put(holders.getFirst().delay, holders);
    }
    boolean isSupported = source.isSuspect();
    for (SourceDelay delay : suspects.keySet()) {
      isSupported |=
          delay.reporters.addReport(reducer.worker, clock.getActiveMillis())
              >= Math.min(QUORUM, job.reduces.tasks.size());
    }
    if (isSupported) {
      suspects.forEach(
          (delay, members) -> {
            if (charged.add(delay)) {
              delay.delayMillis += delayMillis;
              replaceIfCheaper(reducer, members, delay.delayMillis);
            }
          });
    }
    return isSupported;
  }

  private void replaceIfCheaper(Attempt reducer, List<Participant> holders, double delayMillis) {
    double fetchMillis =
        Math.max(
            (double) reducer.projectFetchMillis(clock.getActiveMillis()),
            reducer.job.fetchDurations.getFinishedMillis());
    if (delayMillis
        <= Math.max(MIN_SWITCH_COST_MILLIS, estimateRequestMillis(holders.size(), fetchMillis))) {
      return;
    }
    boolean isRerunCheaper = delayMillis > estimateRerunCostMillis(holders, fetchMillis);
    for (Participant holder : holders) {
      if ((isRerunCheaper
              || holder.outputs.stream().anyMatch(output -> output.task.hasUsableCopy()))
          && workers.reportSlowness(holder, Worker.Problem.SLOW_SHUFFLE)) {
        replaceOutputs(holder, isRerunCheaper);
      }
    }
  }

  /** Each rerun costs every reducer a request, and may displace one, which repeats its fetch. */
  private double estimateRerunCostMillis(List<Participant> holders, double fetchMillis) {
    int mapCount = countOutputs(holders);
    int otherSlotCount =
        workers.getSlotCount() - holders.stream().mapToInt(holder -> holder.worker.slotCount).sum();
    double rerunMillis =
        (double) holders.getFirst().job.maps.durations.getTypicalMillis()
            * Math.ceilDiv(mapCount, Math.max(1, otherSlotCount));
    return Math.max(
        MIN_RERUN_COST_MILLIS,
        RERUN_COST_FRACTION * rerunMillis
            + estimateRequestMillis(mapCount, fetchMillis)
            + fetchMillis);
  }

  /** A whole fetch has at least one request for each failure domain. */
  private double estimateRequestMillis(int requestCount, double fetchMillis) {
    return fetchMillis * Math.min(1, (double) requestCount / workers.getFailureDomainCount());
  }

  /** Returns a request's remaining time, relative to its elapsed time, if its rate is known. */
  private static double computeRemainingFactor(
      List<Participant> holders, SourceWait wait, int backlog) {
    if (wait.getUsesGateway() || wait.getReceivedBytes() == 0) {
      return 0;
    }
    Participant holder = holders.getFirst();
    double totalBytes = (double) holder.storedBytes / holder.job.reduces.tasks.size();
    // The request lacks at most backlog segments.
    double remainingBytes =
        Math.min(
            totalBytes - (double) wait.getReceivedBytes(),
            totalBytes * backlog / holder.outputs.size());
    return Math.clamp(
        remainingBytes / (double) wait.getReceivedBytes(), 0, MAX_EXTRAPOLATION_FACTOR);
  }

  private static int countOutputs(List<Participant> holders) {
    return holders.stream().mapToInt(holder -> holder.outputs.size()).sum();
  }
}
