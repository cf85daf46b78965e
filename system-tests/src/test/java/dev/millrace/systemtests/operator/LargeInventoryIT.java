package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.support.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeInventoryIT {
  private static final int MAP_COUNT = 1_500;
  private static final String JOB =
      """
      import dev.millrace.api.*;
      import java.nio.file.*;
      public class Counting implements Job<Text, Long> {
        public void map(Line line, Emitter<Text, Long> output) {
          for (int index = 0; index < 1000; index++) output.getCounter("c" + index).add(1);
          output.emit(line.getField(0), 1L);
        }
        public void reduce(Text key, Iterable<Long> values, Output output) throws Exception {
          Files.writeString(Path.of("DIRECTORY/reducing"), "");
          while (!Files.exists(Path.of("DIRECTORY/gate"))) Thread.sleep(100);
          long sum = 0;
          for (long value : values) sum += value;
          output.write(sum);
        }
      }
      """;

  @TempDir private Path directory;

  @Test
  void nodesRestartWithResultsThatFitTheirHeapsOnlySerialized() throws Exception {
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      startWithSmallHeaps(cluster);
      cluster
          .runCommand(
              List.of(
                  "run",
                  Files.writeString(
                      directory.resolve("Counting.java"),
                      JOB.replace("DIRECTORY", directory.toString()))),
              List.of(
                  "--input",
                  Files.writeString(directory.resolve("input"), "key\n".repeat(MAP_COUNT))),
              List.of("--output", directory.resolve("output"), "--job-id", "job", "--detach"),
              List.of("--split-size", 4, "--reducers", 1))
          .requireSuccess();
      Polling.waitUntil("the reducer runs", () -> Files.exists(directory.resolve("reducing")));
      JsonNode status = cluster.runClusterCommand("status");
      for (String role : List.of("/coordinators/0/pid", "/workers/0/pid")) {
        ProcessHandle node = ProcessHandle.of(status.at(role).asLong()).orElseThrow();
        node.destroyForcibly();
        Polling.waitUntil("the node has ended", () -> node.info().commandLine().isEmpty());
      }
      Files.createFile(directory.resolve("gate"));

      startWithSmallHeaps(cluster);

      assertThat(cluster.queryJson("wait", "job").at("/counters/c999").asLong())
          .isEqualTo(MAP_COUNT);
      assertThat(directory.resolve("output/part-00000")).hasContent("key\t" + MAP_COUNT);
    }
  }

  private void startWithSmallHeaps(StartedCluster cluster) throws Exception {
    ProcessBuilder builder =
        Cli.buildProcess(
            List.of("cluster", "start", "--dir", cluster.directory()),
            List.of("--workers", 1, "--slots", 2, "--task-memory", "128m"));
    builder.environment().put("MILLRACE_JAVA_OPTIONS", "-Xms64m -Xmx128m -XX:G1HeapRegionSize=1m");
    Path log = directory.resolve("start.log");
    int exitCode = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start().waitFor();
    assertThat(exitCode).as("%s", Files.readString(log)).isZero();
  }
}
