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
    List<Daemon> hdfs,
    @Nullable S3 s3) {
  /** A coordinator. */
  public record Coordinator(
      String id, @Nullable Long pid, boolean alive, String url, boolean leader) {}

  /** The S3 server. {@code environmentFile} is a shell script that has its access key. */
  public record S3(Daemon server, String endpoint, String bucketUri, String environmentFile) {}

  /** A worker or a storage server. */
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
        inspectNodes(directory.listNodes(spec, NodeRole.NAMENODE, NodeRole.DATANODE)),
        directory
            .findS3(spec)
            .map(
                server ->
                    new S3(
                        inspectNodes(directory.listNodes(spec, NodeRole.S3)).getFirst(),
                        server.getEndpoint(),
                        LocalS3.BUCKET_URI,
                        server.getEnvironmentFile().toString()))
            .orElse(null));
  }

  String formatText() {
    Table table = new Table().addRow("NODE", "PID", "STATE", "LOCATION");
    for (Coordinator node : coordinators) {
      String state =
          node.alive() ? (node.leader() ? "leader" : "standby") : describeEnd(node.pid());
      table.addRow(node.id(), Objects.toString(node.pid(), "-"), state, node.url());
    }
    Stream<Daemon> storage = s3 == null ? hdfs.stream() : Stream.of(s3.server());
    for (Daemon node : Stream.concat(storage, workers.stream()).toList()) {
      String state = node.alive() ? "running" : describeEnd(node.pid());
      table.addRow(node.id(), Objects.toString(node.pid(), "-"), state, node.dataDirectory());
    }
    if (s3 != null) {
      return table
          + "S3: %s at %s, with the catalog iceberg:lake. To reach it from this shell, run: source %s\n"
              .formatted(s3.bucketUri(), s3.endpoint(), s3.environmentFile());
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
