package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.support.FileTrees;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifyCommandIT {
  @TempDir private Path directory;

  @Test
  void verifiesOnlyAgainstTheCompleteReportOfTheCommittedRun() throws IOException {
    Path output = directory.resolve("output");
    Path input = Files.createDirectory(directory.resolve("input"));
    Files.writeString(input.resolve("events"), "a\t1\n");
    for (int index = 0; index < 1_001; index++) {
      Files.createFile(input.resolve("_skipped-" + index));
    }
    List<Object> arguments = List.of("--job-id", "job", "--output", output, "--input", input);
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      cluster.startNodes("--workers", 1);
      cluster
          .runCommand(
              "run",
              new StateFixture(directory, 2)
                  .getSource()
                  .resolve("SumByParity.java")
                  .toAbsolutePath(),
              arguments,
              List.of("--param", "gate=" + directory.resolve("gate"), "--detach"))
          .requireSuccess();
      Polling.waitUntil(
          "the second stage runs",
          () ->
              cluster.queryJson("status", "job").at("/stages/1/state").asText().equals("RUNNING"));
      Path token =
          Files.writeString(
              directory.resolve("token"),
              cluster
                  .runCommand("token", "issue", "auditor", "--monitoring")
                  .requireSuccess()
                  .stdout());
      Path state = cluster.directory().resolve("state");
      cluster.runClusterCommand("stop");
      FileTrees.copyFiles(state, directory.resolve("backup"));
      Files.createFile(directory.resolve("gate"));
      cluster.startNodes();
      cluster.runCommand("wait", "job").requireSuccess();

      assertThat(cluster.runCommand("report", "job").stdout()).contains("1001 skipped paths");

      CommandResult redacted =
          cluster.runCommand(
              "verify",
              "job",
              "--token-file",
              token,
              "--output",
              Files.createDirectory(directory.resolve("empty")));
      assertThat(redacted.exitCode()).isEqualTo(2);

      assertThat(
              cluster
                  .runCommand(
                      "run", arguments, "--mapper", "false", "--max-attempts", 1, "--overwrite")
                  .exitCode())
          .isEqualTo(1);
      cluster.runCommand("verify", "job").requireSuccess();

      cluster.runClusterCommand("stop");
      FileTrees.deleteContents(state);
      FileTrees.copyFiles(directory.resolve("backup"), state);
      cluster.startNodes("--workers", 0);
      cluster.runCommand("wait", "job").requireSuccess();
      FileTrees.deleteContents(output.resolve("parities"));
      CommandResult restored = cluster.runCommand("verify", "job");
      assertThat(restored.exitCode()).isEqualTo(1);
      assertThat(restored.stderr()).contains("no longer lists all");
    }
  }
}
