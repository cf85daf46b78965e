package dev.millrace.cli.cluster;

import dev.millrace.cli.client.ClusterAddress;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.coordinator.http.AccessTokens;
import dev.millrace.coordinator.http.api.Json;
import dev.millrace.protocol.config.UserPaths;
import dev.millrace.protocol.security.PrivateFiles;
import dev.millrace.storage.file.LocalTrees;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.FileUtils;

/**
 * The files of a local cluster.
 *
 * <pre>
 * cluster.json    nodes, ports and settings
 * cluster.lock    held while a command starts or stops nodes
 * keys/           the cluster secret and the administrator's token
 * state/          the coordinators' log, unless it is on HDFS or S3
 * nodes/ID/       pid, node.log and data/
 * </pre>
 */
record ClusterDirectory(Path path) {
  ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  static Path getDefaultPath() {
    return UserPaths.getHomeDirectory().resolve(".millrace", "cluster");
  }

  boolean exists() {
    return Files.exists(getSpecFile());
  }

  /** Returns whether the cluster was started and not stopped since. Its nodes may have died. */
  boolean isStarted() {
    return getNode(NodeRole.COORDINATOR, 0).findRecordedPid().isPresent();
  }

  Path getKeyDirectory() {
    return path.resolve("keys");
  }

  Path getTokenFile() {
    return getKeyDirectory().resolve(AccessTokens.ADMIN_TOKEN_FILE_NAME);
  }

  /** Exists while every start has failed before a coordinator led, so that no job was accepted. */
  Path getUnusedMarkerFile() {
    return path.resolve("nodes").resolve("never-led");
  }

  Path getStateDirectory() {
    return path.resolve("state");
  }

  LocalNode getNode(NodeRole role, int index) {
    String id = role.formatId(index);
    return new LocalNode(role, index, id, path.resolve("nodes").resolve(id));
  }

  List<LocalNode> listNodes(LocalClusterSpec spec, NodeRole... roles) {
    List<LocalNode> nodes = new ArrayList<>();
    for (NodeRole role : roles) {
      int nodeCount =
          switch (role) {
            case NAMENODE -> spec.nameNodePort() == 0 ? 0 : 1;
            case DATANODE -> spec.dataNodePorts().size();
            case S3 -> spec.s3Ports().isEmpty() ? 0 : 1;
            case COORDINATOR -> spec.coordinators().size();
            case WORKER -> spec.workerCount();
          };
      for (int index = 0; index < nodeCount; index++) {
        nodes.add(getNode(role, index));
      }
    }
    return nodes;
  }

  List<LocalNode> listStorageNodes(LocalClusterSpec spec) {
    return listNodes(spec, NodeRole.NAMENODE, NodeRole.DATANODE, NodeRole.S3);
  }

  Optional<LocalS3> findS3(LocalClusterSpec spec) {
    return spec.s3Ports().isEmpty()
        ? Optional.empty()
        : Optional.of(new LocalS3(this, spec.s3Ports()));
  }

  /**
   * Creates the directory, and refuses one in which a later deletion would remove foreign files.
   */
  void createDirectory() throws IOException {
    PrivateFiles.createDirectories(path);
    if (!exists() && !Files.exists(getLockFile())) {
      for (Path entry : listOwnedEntries()) {
        if (Files.exists(entry)) {
          throw new CommandException(
              ExitCode.USAGE, entry + " exists and is not part of a cluster; choose another --dir");
        }
      }
    }
  }

  /** Waits for exclusive access, which lasts until the result is closed. */
  Closeable acquireLock() throws IOException {
    FileChannel channel =
        FileChannel.open(getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  void requireCluster() {
    if (!exists()) {
      throw new CommandException(ExitCode.USAGE, "there is no cluster in " + path);
    }
  }

  /** Refuses a copy of a running cluster's directory, whose PIDs are those of the original. */
  void requireOriginal(LocalClusterSpec spec) {
    for (LocalNode node : listNodes(spec, NodeRole.values())) {
      Optional<Path> original = node.findOriginalDirectory();
      if (original.isPresent()) {
        throw new CommandException(
            ExitCode.USAGE,
            "%s is a copy of a running cluster's directory: its %s runs in %s. Name the original, or delete the copy with rm"
                .formatted(path, node.id(), original.get()));
      }
    }
  }

  LocalClusterSpec readSpec() throws IOException {
    requireCluster();
    byte[] content = Files.readAllBytes(getSpecFile());
    LocalClusterSpec spec;
    try {
      spec = Json.parse(content, LocalClusterSpec.class);
    } catch (IOException e) {
      throw new CommandException(
          ExitCode.USAGE, getSpecFile() + " is damaged, or is not a Millrace cluster's file", e);
    }
    if (spec.formatVersion() != LocalClusterSpec.FORMAT_VERSION) {
      throw new CommandException(
          ExitCode.USAGE,
          getSpecFile() + " has the unsupported formatVersion " + spec.formatVersion());
    }
    return spec;
  }

  void writeSpec(LocalClusterSpec spec) throws IOException {
    PrivateFiles.writeFile(getSpecFile(), Json.formatBytes(spec));
  }

  ClusterAddress readAddress() throws IOException {
    return new ClusterAddress(
        readSpec().listCoordinatorUrls(), Files.readString(getTokenFile()).strip(), null);
  }

  /** Deletes the cluster's files, and the directory too unless it holds others. */
  void deleteFiles() throws IOException {
    for (Path entry : listOwnedEntries()) {
      LocalTrees.deleteTreeQuietly(entry);
    }
    if (FileUtils.isEmptyDirectory(path.toFile())) {
      Files.delete(path);
    }
  }

  private List<Path> listOwnedEntries() {
    return List.of(
        path.resolve("nodes"),
        getStateDirectory(),
        getKeyDirectory(),
        getSpecFile(),
        getLockFile());
  }

  private Path getSpecFile() {
    return path.resolve("cluster.json");
  }

  private Path getLockFile() {
    return path.resolve("cluster.lock");
  }
}
