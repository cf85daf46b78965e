package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.millrace.protocol.transport.LoopbackPorts;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.cluster.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** {@code millrace worker --secret-from-stdin}, as the systemd unit runs it. */
@EnabledOnOs(OS.LINUX)
class ProtectedSecretIT {
  @TempDir private Path directory;

  @Test
  void taskCannotOpenTheMemoryOrStdinOfItsWorker() throws IOException {
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      cluster.startNodes("--workers", 0);
      int controlPort =
          new ObjectMapper()
              .readTree(cluster.directory().resolve("cluster.json").toFile())
              .at("/coordinators/0/controlPort")
              .asInt();
      ProcessBuilder builder =
          buildWorker(Files.createDirectory(directory.resolve("keys")), controlPort)
              .redirectInput(cluster.directory().resolve("keys/cluster.secret").toFile());
      if (System.getProperty("user.name").equals("root")) {
        builder.command().addAll(0, List.of("setpriv", "--bounding-set=-all", "--inh-caps=-all"));
      }
      try (var worker = new NodeProcess("worker", builder, directory)) {
        worker.start();
        long pid = worker.listProcesses().getFirst().pid();
        String mapper =
            "while read f; do (: </proc/%d/$f) && echo $f opened || echo $f denied; done"
                .formatted(pid);
        Path input = Files.writeString(directory.resolve("input"), "status\nmem\nfd/0\n");
        Path output = directory.resolve("output");

        cluster
            .runCommand("run", "--mapper", mapper, "--input", input, "--output", output)
            .requireSuccess();

        assertThat(Files.readAllLines(output.resolve("part-00000")))
            .map(String::strip)
            .containsExactly("fd/0 denied", "mem denied", "status opened");
      }
    }
  }

  @Test
  void workerRefusesKeysThatTasksCouldRead() throws IOException {
    Files.writeString(directory.resolve("admin.token"), "token");

    CommandResult result = Cli.runProcess(buildWorker(directory, LoopbackPorts.allocatePort()));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("tasks could read", "admin.token");
  }

  private ProcessBuilder buildWorker(Path keyDirectory, int controlPort) {
    return Cli.buildProcess(
        "worker",
        "--secret-from-stdin",
        "--slots=1",
        "--coordinators=127.0.0.1:" + controlPort,
        "--key-directory=" + keyDirectory,
        "--data-directory=" + directory.resolve("data"));
  }
}
