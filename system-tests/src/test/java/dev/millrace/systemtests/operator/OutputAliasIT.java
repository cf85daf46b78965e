package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputAliasIT {
  @Test
  void refusesAnOverlappingOutputUnderAnotherNameOfTheNameNode(@TempDir Path directory)
      throws Exception {
    Path input = Files.writeString(directory.resolve("input"), "a\n");
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      String root =
          cluster
              .startNodes("--workers", 0, "--storage", "hdfs", "--datanodes", 1)
              .get("hdfsUri")
              .asText();
      String alias = root.replace("127.0.0.1", "localhost");
      List<Object> command =
          List.of("run", "--mapper", "cat", "--detach", "--input", input, "--output");
      cluster.runCommand(command, root + "/billing/table", "--job-id", "rebuild").requireSuccess();

      for (String path : List.of("/billing/table", "/billing/table/day=1/country=US")) {
        CommandResult refusal = cluster.runCommand(command, alias + path);

        assertThat(refusal.exitCode()).isEqualTo(2);
        assertThat(refusal.stderr()).contains("is reserved", "job rebuild");
      }
      cluster.runCommand(command, alias + "/audit/table", "--job-id", "audit").requireSuccess();

      // A refused submission must leave no directory at the output path.
      cluster.startNodes("--workers", 1);
      cluster.runCommand("wait", "rebuild").requireSuccess();
    }
  }
}
