package dev.millrace.cli.cluster;

import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.support.Table;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The processes of a local cluster. A node's {@code pid} is null after the cluster was stopped. */
public record ClusterStatus(
    String directory,
    String tokenFile,
    @Nullable String hdfsUri,
    List<Coordinator> coordinators,
    List<Daemon> workers,
    List<Daemon> hdfs) {
  /** A coordinator. */
  public record Coordinator(
      String id, @Nullable Long pid, boolean alive, String url, boolean leader) {}

  /** A worker or an HDFS daemon. */
  public record Daemon(String id, @Nullable Long pid, boolean alive, String dataDirectory) {}

  static ClusterStatus inspectCluster(ClusterDirectory directory) throws IOException {
    LocalClusterSpec spec = directory.readSpec();
    Optional<URI> leaderUrl =
        directory.isStarted()
            ? new ApiClient(directory.readAddress(), Duration.ZERO).findLeader()
            : Optional.empty();
    List<Coordinator> coordinators = new ArrayList<>();
    for (LocalNode node : directory.listNodes(spec, NodeRole.COORDINATOR)) {
      URI url = spec.listCoordinatorUrls().get(node.index());
      coordinators.add(
          new Coordinator(
              node.id(),
              node.findRecordedPid().orElse(null),
              node.findProcess().isPresent(),
              url.toString(),
              leaderUrl.equals(Optional.of(url))));
    }
    return new ClusterStatus(
        directory.path().toString(),
        directory.getTokenFile().toString(),
        spec.findHdfsUri().orElse(null),
        coordinators,
        inspectNodes(directory.listNodes(spec, NodeRole.WORKER)),
        inspectNodes(directory.listNodes(spec, NodeRole.NAMENODE, NodeRole.DATANODE)));
  }

  String formatText() {
    Table table = new Table().addRow("NODE", "PID", "STATE", "LOCATION");
    for (Coordinator node : coordinators) {
      String state =
          node.alive() ? (node.leader() ? "leader" : "standby") : describeEnd(node.pid());
      table.addRow(node.id(), Objects.toString(node.pid(), "-"), state, node.url());
    }
    for (Daemon node : Stream.concat(hdfs.stream(), workers.stream()).toList()) {
      String state = node.alive() ? "running" : describeEnd(node.pid());
      table.addRow(node.id(), Objects.toString(node.pid(), "-"), state, node.dataDirectory());
    }
    return table + (hdfsUri == null ? "" : "HDFS: " + hdfsUri + "\n");
  }

  private static String describeEnd(@Nullable Long pid) {
    return pid == null ? "stopped" : "dead";
  }

  private static List<Daemon> inspectNodes(List<LocalNode> nodes) {
    return nodes.stream()
        .map(
            node ->
                new Daemon(
                    node.id(),
                    node.findRecordedPid().orElse(null),
                    node.findProcess().isPresent(),
                    node.getDataDirectory().toString()))
        .toList();
  }
}
