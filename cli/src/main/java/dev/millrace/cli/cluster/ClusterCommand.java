package dev.millrace.cli.cluster;

import dev.millrace.cli.support.JsonOption;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code millrace cluster} and its {@code status} and {@code stop} subcommands. */
@Command(
    name = "cluster",
    description = "Start, inspect or stop a cluster on this machine.",
    subcommands = ClusterStartCommand.class)
public final class ClusterCommand {
  @Command(name = "status", description = "List the cluster's processes.")
  void printStatus(@Mixin DirectoryOption directoryOption, @Mixin JsonOption json)
      throws IOException {
    json.printResult(
        ClusterStatus.inspectCluster(directoryOption.getDirectory()), ClusterStatus::formatText);
  }

  @Command(
      name = "stop",
      description = "Stop the cluster. Its active jobs resume at the next start.")
  void stopCluster(
      @Mixin DirectoryOption directoryOption,
      @Option(
              names = "--delete",
              description =
                  "Also cancel active jobs and delete the cluster's files, its HDFS data included.")
          boolean delete,
      @Mixin JsonOption json)
      throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    directory.requireCluster();
    try (var _ = directory.acquireLock()) {
      LocalClusterSpec spec = directory.readSpec();
      directory.requireOriginal(spec);
      var cluster = new LocalCluster(directory, spec);
      if (delete) {
        cluster.startCoordinatorsForCleanUp();
        cluster.deleteCluster();
      } else {
        cluster.stopAllNodes();
      }
      json.printResult(
          Map.of("directory", directory.path().toString(), "deleted", delete),
          _ -> (delete ? "Deleted" : "Stopped") + " the cluster in " + directory.path());
    }
  }
}
