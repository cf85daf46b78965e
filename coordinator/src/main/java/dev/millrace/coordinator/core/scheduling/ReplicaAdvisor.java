package dev.millrace.coordinator.core.scheduling;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Host;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.InputLayout;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.protocol.log.PlannedBlock;
import dev.millrace.protocol.message.StartAttempt;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Steers an attempt's reads and writes around unhealthy machines. Storage notices a dead one much
 * later than the scheduler does, and a slow one never.
 */
public final class ReplicaAdvisor {
  private static final int REPLICA_COUNT = 3;

  /** With this many waves of maps queued, a read from a slow local disk delays nothing. */
  private static final int PROBE_BACKLOG_WAVES = 2;

  private ReplicaAdvisor() {}

  static StartAttempt.Builder buildHints(
      Task task, Worker worker, Cluster cluster, long nowMillis) {
    StartAttempt.Builder start = StartAttempt.newBuilder();
    Stage stage = task.getStage();
    InputLayout input = task.getJob().getInput();
    Host ownHost = worker.getHost();
    // Such a read is what shows that the disk has recovered.
    boolean probesOwnDisk =
        stage.getPending().size() > PROBE_BACKLOG_WAVES * cluster.getSlotCount();
    Set<String> avoidedHosts = new LinkedHashSet<>();
    for (PlannedBlock block : input.getBlocks(task)) {
      for (int index = 0; index < block.getHostIndexesCount(); index++) {
        Host host = input.getReplicaHost(block, index);
        if (host.equals(ownHost)
            ? host.hasSlowDisk() && !probesOwnDisk
            : host.getRemoteReadSpeed() < 1) {
          avoidedHosts.add(input.getReplicaName(block, index));
        }
      }
    }
    start.addAllAvoidedHosts(avoidedHosts);
    if (!stage.feedsReducers()) {
      start.addAllReplicaHosts(chooseReplicaHosts(ownHost, cluster, nowMillis));
    }
    return start;
  }

  /**
   * Returns no hosts while all are healthy. Otherwise it keeps the usual policy of HDFS: one
   * replica on the writer's host, and two racks.
   */
  public static List<String> chooseReplicaHosts(
      @Nullable Host writer, Cluster cluster, long nowMillis) {
    if (cluster.listHostsUnfitForWrites().isEmpty()) {
      return List.of();
    }
    List<Host> hosts = new ArrayList<>();
    if (writer != null && writer.isStorage() && !writer.hasSlowDisk()) {
      hosts.add(writer);
    }
    Function<Host, @Nullable Host> probe =
        host ->
            host.isStorage() && host.isFitForWrites(nowMillis) && !hosts.contains(host)
                ? host
                : null;
    while (hosts.size() < REPLICA_COUNT) {
      Host next =
          hosts.size() == 1
              ? cluster.scanHealthyHosts(
                  host ->
                      host.getRack().equals(hosts.getFirst().getRack()) ? null : probe.apply(host))
              : null;
      next = next != null ? next : cluster.scanHealthyHosts(probe);
      if (next == null) {
        break;
      }
      hosts.add(next);
    }
    return hosts.stream().map(Host::getName).toList();
  }
}
