package dev.millrace.coordinator.core.scheduler;

import dev.millrace.protocol.message.StartAttempt;
import java.util.Comparator;

/**
 * Steers an attempt's reads and writes around unhealthy machines. Storage notices a dead one much
 * later than the scheduler does, and a slow one never.
 */
final class ReplicaAdvisor {
  private static final int REPLICA_COUNT = 3;

  private ReplicaAdvisor() {}

  static void addHostPreferences(StartAttempt.Builder start, Attempt attempt, WorkerPool workers) {
    // Only local input shows that storage runs on the workers' machines.
    if (!attempt.job.hasLocalInput || !workers.hasUnhealthyHosts()) {
      return;
    }
    String ownHost = attempt.worker.host;
    attempt.task.hosts.stream()
        .filter(
            host ->
                !host.equals(ownHost) && workers.hosts.getHostHealth(host) != Host.Health.HEALTHY)
        .sorted(Comparator.comparing(workers.hosts::getHostHealth))
        .forEachOrdered(start::addAvoidedHosts);
    if (attempt.task.stage.feedsReducers) {
      return;
    }
    start.addReplicaHosts(ownHost);
    BoundedScan.findRotating(
        workers.hosts.healthyWorkers.getHosts(),
        host -> {
          // A machine that has just restarted is still busy with its own start.
          if (!host.equals(ownHost)
              && !attempt.job.isLateStarter(
                  workers.hosts.healthyWorkers.getElements(host).getFirst())
              && workers.hosts.getHostHealth(host) == Host.Health.HEALTHY) {
            start.addReplicaHosts(host);
          }
          return start.getReplicaHostsCount() == REPLICA_COUNT ? host : null;
        });
  }
}
