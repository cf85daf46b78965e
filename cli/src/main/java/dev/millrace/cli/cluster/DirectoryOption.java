package dev.millrace.cli.cluster;

import dev.millrace.protocol.config.UserPaths;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the {@code cluster} commands. */
final class DirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "The cluster's directory. Default: $MILLRACE_CLUSTER, then ~/.millrace/cluster.")
  private @Nullable Path path;

  ClusterDirectory getDirectory() {
    if (path != null) {
      return new ClusterDirectory(path);
    }
    String variable = ConnectionOptions.getVariable("MILLRACE_CLUSTER");
    return new ClusterDirectory(
        variable == null || ConnectionOptions.isUrl(variable)
            ? ClusterDirectory.getDefaultPath()
            : UserPaths.parsePath(variable));
  }

  /** Returns the option that other commands need to reach this cluster, with a leading space. */
  String formatClusterOption() {
    return path == null ? "" : " --cluster " + path;
  }
}
