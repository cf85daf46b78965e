package dev.millrace.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Formats;
import dev.millrace.cli.support.JsonOption;
import dev.millrace.cli.support.OptionChecks;
import dev.millrace.protocol.config.ConfigKey;
import dev.millrace.protocol.config.ConfigKeys;
import dev.millrace.protocol.config.NodeConfig;
import dev.millrace.protocol.config.UserPaths;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code millrace cluster start}. */
@Command(
    name = "start",
    description = {
      "Start a cluster on this machine, or restart its dead nodes.",
      "An option that is left out keeps its previous value. Running nodes keep their settings."
    })
final class ClusterStartCommand implements Callable<Integer> {
  private static final int DEFAULT_WORKER_COUNT = 2;
  private static final int DEFAULT_DATA_NODE_COUNT = 3;

  enum StorageKind {
    FILE,
    HDFS,
    S3
  }

  @Option(names = "--workers", paramLabel = "N", description = "Worker processes. Default: 2.")
  private @Nullable Integer workerCount;

  @Option(
      names = "--slots",
      paramLabel = "K",
      description = "Concurrent tasks of each worker. Default: its share of the processors.")
  private @Nullable String slotCount;

  @Option(
      names = "--task-memory",
      paramLabel = "SIZE",
      description = "Memory of one task. Default: 1g.")
  private @Nullable String taskMemory;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "Coordinator processes; all but one are standbys. Default: 1.")
  private @Nullable Integer coordinatorCount;

  @Option(
      names = "--storage",
      paramLabel = "file|hdfs|s3",
      description =
          "hdfs also starts a NameNode and DataNodes, and s3 SeaweedFS and a catalog. Default: file.")
  private @Nullable StorageKind storageKind;

  @Option(
      names = "--datanodes",
      paramLabel = "N",
      description = "DataNodes with --storage hdfs. Default: 3.")
  private @Nullable Integer dataNodeCount;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A configuration setting for every node.")
  private Map<String, String> settings = new HashMap<>();

  @Mixin private final DirectoryOption directoryOption = new DirectoryOption();
  @Mixin private final JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    validateOptions();
    ClusterDirectory directory = directoryOption.getDirectory();
    directory.createDirectory();
    try (var _ = directory.acquireLock()) {
      boolean wasStarted = directory.isStarted();
      LocalClusterSpec previous =
          directory.exists() ? directory.readSpec() : LocalClusterSpec.EMPTY;
      directory.requireOriginal(previous);
      LocalClusterSpec spec = resolveSpec(previous, wasStarted);
      LocalCluster.stopNodes(
          directory.listNodes(previous, NodeRole.WORKER).stream()
              .skip(spec.workerCount())
              .toList());
      var cluster = new LocalCluster(directory, spec);
      boolean isUnused =
          Files.deleteIfExists(directory.getUnusedMarkerFile()) || !directory.exists();
      try {
        cluster.startDeadNodes();
        cluster.waitUntilReady();
      } catch (CommandException | UncheckedIOException e) {
        if (!wasStarted) {
          cluster.stopAllNodes();
          if (isUnused && !cluster.hasSeenLeader()) {
            Files.createDirectories(directory.getUnusedMarkerFile().getParent());
            Files.createFile(directory.getUnusedMarkerFile());
          }
        }
        throw e;
      }
      json.printResult(
          ClusterStatus.inspectCluster(directory),
          status -> formatResult(status, cluster.getStartedNodeCount()));
    }
    return ExitCode.SUCCESS.getValue();
  }

  private void validateOptions() {
    if (storageKind == StorageKind.S3) {
      var _ = LocalS3.findProgram();
    }
    OptionChecks.requireRange("--workers", workerCount, 0, 10_000);
    OptionChecks.requireRange("--coordinators", coordinatorCount, 1, 9);
    OptionChecks.requireRange("--datanodes", dataNodeCount, 1, 100);
    if (slotCount != null) {
      settings.put(ConfigKeys.WORKER_SLOTS.name(), slotCount);
    }
    if (taskMemory != null) {
      settings.put(ConfigKeys.WORKER_TASK_MEMORY.name(), taskMemory);
    }
    var _ = NodeConfig.of(settings); // Refuses a URI that would otherwise become a relative path.
    try {
      settings.computeIfPresent(
          ConfigKeys.STATE_URI.name(),
          (_, uri) -> StoragePath.parse(UserPaths.expandHome(uri)).toString());
    } catch (IllegalArgumentException e) {
      throw new CommandException(
          ExitCode.USAGE, "invalid " + ConfigKeys.STATE_URI.name() + ": " + e.getMessage(), e);
    }
    for (ConfigKey<?> key : NodeLauncher.ASSIGNED_KEYS) {
      if (settings.containsKey(key.name())) {
        throw new CommandException(
            ExitCode.USAGE,
            "a local cluster assigns "
                + key.name()
                + " itself; to set it, run 'millrace coordinator' and 'millrace worker'");
      }
    }
    if (!NodeConfig.of(settings).get(ConfigKeys.BIND_HOST).equals(LocalClusterSpec.HOST)) {
      throw new CommandException(
          ExitCode.USAGE,
          "a local cluster listens on loopback only; to set bind-host, run 'millrace coordinator' and 'millrace worker'");
    }
  }

  private LocalClusterSpec resolveSpec(LocalClusterSpec previous, boolean wasStarted)
      throws IOException {
    boolean isNew = previous.coordinators().isEmpty();
    boolean hadHdfs = previous.findHdfsUri().isPresent();
    boolean hasHdfs = storageKind == null ? hadHdfs : storageKind == StorageKind.HDFS;
    int coordinators =
        requireNonNullElse(coordinatorCount, isNew ? 1 : previous.coordinators().size());
    int dataNodes =
        requireNonNullElse(
            dataNodeCount,
            isNew && hasHdfs ? DEFAULT_DATA_NODE_COUNT : previous.dataNodePorts().size());
    boolean hadS3 = !previous.s3Ports().isEmpty();
    boolean hasS3 = storageKind == null ? hadS3 : storageKind == StorageKind.S3;
    if (!isNew && (hasHdfs != hadHdfs || hasS3 != hadS3)) {
      throw new CommandException(
          ExitCode.USAGE, "--storage of an existing cluster cannot change; use another --dir");
    }
    if (dataNodes > 0 && !hasHdfs) {
      throw new CommandException(ExitCode.USAGE, "--datanodes requires --storage hdfs");
    }
    if (dataNodes < previous.dataNodePorts().size()) {
      throw new CommandException(
          ExitCode.USAGE, "--datanodes cannot decrease, because HDFS blocks would be lost");
    }
    if (wasStarted && coordinators != previous.coordinators().size()) {
      throw new CommandException(ExitCode.USAGE, "stop the cluster before changing --coordinators");
    }
    String stateKey = ConfigKeys.STATE_URI.name();
    if (!isNew
        && settings.containsKey(stateKey)
        && !Objects.equals(settings.get(stateKey), previous.settings().get(stateKey))) {
      throw new CommandException(
          ExitCode.USAGE, stateKey + " of an existing cluster cannot change; use another --dir");
    }
    int workers =
        requireNonNullElse(workerCount, isNew ? DEFAULT_WORKER_COUNT : previous.workerCount());
    LocalClusterSpec spec = previous.resizeCluster(coordinators, workers, dataNodes, settings);
    return hasS3 && isNew ? spec.addS3Server() : spec;
  }

  private String formatResult(ClusterStatus status, int startedNodeCount) {
    return status.formatText()
        + "\nStarted "
        + Formats.formatCount(startedNodeCount, "node")
        + ". For the web UI, run: millrace ui"
        + directoryOption.formatClusterOption();
  }
}
