package dev.millrace.coordinator.core.cluster;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The usable workers that have a free slot. Each scan is a {@link BoundedScan#findRotating}. */
public final class IdleWorkers {
  private final Map<Host, SequencedSet<Worker>> healthyByHost = new HashMap<>();
  private final SequencedSet<Host> hosts = new LinkedHashSet<>();
  private final SequencedSet<Worker> suspects = new LinkedHashSet<>();

  IdleWorkers() {}

  /** Returns the number of hosts with an idle healthy worker. */
  public int getHostCount() {
    return hosts.size();
  }

  public boolean isEmpty() {
    return hosts.isEmpty() && suspects.isEmpty();
  }

  /** Probes the hosts that have an idle healthy worker. */
  public <R> @Nullable R scanHosts(Function<Host, @Nullable R> probe) {
    return BoundedScan.findRotating(hosts, probe);
  }

  public <R> @Nullable R scanHealthyWorkers(Host host, Function<Worker, @Nullable R> probe) {
    SequencedSet<Worker> workers = healthyByHost.get(host);
    return workers == null ? null : BoundedScan.findRotating(workers, probe);
  }

  public <R> @Nullable R scanHealthyWorkers(Function<Worker, @Nullable R> probe) {
    return scanHosts(host -> scanHealthyWorkers(host, probe));
  }

  public <R> @Nullable R scanSuspectWorkers(Function<Worker, @Nullable R> probe) {
    return BoundedScan.findRotating(suspects, probe);
  }

  void reindexWorker(Worker worker) {
    boolean isIdle = worker.isUsable() && worker.hasFreeSlot();
    if (isIdle && worker.isSuspect()) {
      suspects.add(worker);
    } else {
      suspects.remove(worker);
    }
    Host host = worker.getHost();
    if (isIdle && worker.isHealthy()) {
      healthyByHost.computeIfAbsent(host, _ -> new LinkedHashSet<>()).add(worker);
      hosts.add(host);
    } else {
      SequencedSet<Worker> workers = healthyByHost.get(host);
      if (workers != null && workers.remove(worker) && workers.isEmpty()) {
        healthyByHost.remove(host);
        hosts.remove(host);
      }
    }
  }
}
