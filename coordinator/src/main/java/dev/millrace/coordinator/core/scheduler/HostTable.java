package dev.millrace.coordinator.core.scheduler;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.state.LogicalClock;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;

/** The machines of the {@link WorkerPool}, and their health as sources of data. */
final class HostTable {
  /**
   * With fewer hosts, a slow one cannot be told from the others, so each worker is judged alone.
   */
  private static final int MIN_COMPARABLE_HOSTS = 3;

  /** HDFS gives up on a silent DataNode after 10.5 minutes by default. */
  private static final long LOST_HOST_MILLIS = 660_000;

  /** After a machine's restart, its DataNode may need this much longer than its workers. */
  private static final long RESTART_MILLIS = 20_000;

  private static final double MAX_RESERVED_FRACTION = 0.15;

  final HostIndex<Worker> healthyWorkers = new HostIndex<>();

  private final LogicalClock clock;
  private final Map<String, Host> hosts = new HashMap<>();

  /** When each host lost its last worker, in that order. */
  private final SequencedMap<String, Long> lostHosts = new LinkedHashMap<>();

  /** When each host that is still starting up returned, in that order. */
  private final SequencedMap<String, Long> restartedHosts = new LinkedHashMap<>();

  private final SequencedSet<String> degradedHosts = new LinkedHashSet<>();

  HostTable(LogicalClock clock) {
    this.clock = clock;
  }

  Host getHost(Worker worker) {
    return requireNonNull(hosts.get(worker.host));
  }

  /** Returns the workers that share the fate of {@code worker}, itself included. */
  SequencedCollection<Worker> getFailureDomain(Worker worker) {
    return hasComparableHosts() ? getHost(worker).workers : List.of(worker);
  }

  int getHostCount() {
    return hosts.size();
  }

  boolean hasComparableHosts() {
    return hosts.size() >= MIN_COMPARABLE_HOSTS;
  }

  boolean hasLostOrRestartingHosts() {
    return !lostHosts.isEmpty() || !restartedHosts.isEmpty();
  }

  /**
   * Returns whether tasks would only delay the start of the host's DataNode, which may hold a
   * block's last replica. That does not apply if many hosts have restarted.
   */
  boolean isReservedForStartUp(String name) {
    return restartedHosts.containsKey(name)
        && restartedHosts.size() <= MAX_RESERVED_FRACTION * hosts.size();
  }

  /** A host that has never had a worker counts as healthy. */
  Host.Health getHostHealth(String name) {
    Host host = hosts.get(name);
    if (host != null) {
      return restartedHosts.containsKey(name) ? Host.Health.RESTARTING : host.getHealth();
    }
    return lostHosts.containsKey(name) ? Host.Health.DOWN : Host.Health.HEALTHY;
  }

  /** Returns whether one of {@code names} has a healthy worker, and has not just restarted. */
  boolean hasReadableReplica(List<String> names) {
    return names.stream()
        .anyMatch(
            name ->
                healthyWorkers.getHosts().contains(name)
                    && getHostHealth(name) != Host.Health.RESTARTING);
  }

  /** Returns whether one of {@code names} is healthy, apart from its link. */
  boolean canMapLocally(List<String> names) {
    return hasReadableReplica(names)
        || names.stream().anyMatch(name -> getHostHealth(name) == Host.Health.SLOW_LINK);
  }

  /** Returns false for hosts that run no workers, about which nothing is known. */
  boolean hasOnlyUnhealthyReplicas(List<String> names) {
    return !hasReadableReplica(names)
        && names.stream().anyMatch(name -> getHostHealth(name) != Host.Health.HEALTHY);
  }

  /** Returns the hosts that have lost their last healthy worker since the previous call. */
  List<String> takeDegradedHosts() {
    List<String> names = List.copyOf(degradedHosts);
    degradedHosts.clear();
    return names;
  }

  Host addWorker(Worker worker) {
    Host host =
        hosts.computeIfAbsent(worker.host, name -> new Host(name, worker.hostProcessorCount));
    boolean wasSilent = !host.workers.isEmpty() && host.getHealth() == Host.Health.DOWN;
    host.addWorker(worker);
    // A machine that returns within the timeout replaces silent workers, and was never lost.
    if ((lostHosts.remove(host.name) != null || wasSilent) && worker.coldStartMillis >= 0) {
      restartedHosts.putLast(host.name, clock.getActiveMillis());
    }
    return host;
  }

  void removeIfEmpty(Host host) {
    if (host.workers.isEmpty()) {
      hosts.remove(host.name);
      lostHosts.putLast(host.name, clock.getActiveMillis());
    }
  }

  void reindexWorker(Worker worker) {
    boolean hadHealthyWorker = healthyWorkers.getHosts().contains(worker.host);
    healthyWorkers.setMembership(worker.host, worker, worker.isHealthy());
    if (hadHealthyWorker && !healthyWorkers.getHosts().contains(worker.host)) {
      degradedHosts.add(worker.host);
    }
  }

  void expireHistory() {
    expireHosts(lostHosts, LOST_HOST_MILLIS);
    expireHosts(restartedHosts, RESTART_MILLIS);
  }

  private void expireHosts(SequencedMap<String, Long> startMillisByHost, long durationMillis) {
    while (!startMillisByHost.isEmpty()
        && startMillisByHost.firstEntry().getValue() + durationMillis <= clock.getActiveMillis()) {
      startMillisByHost.pollFirstEntry();
    }
  }
}
