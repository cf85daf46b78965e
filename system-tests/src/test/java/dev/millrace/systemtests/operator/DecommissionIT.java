package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.millrace.systemtests.support.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DecommissionIT {
  @Test
  void theOnlyWorkerHandsOverItsMapAfterSigtermAndALaterOneFinishesTheJob(@TempDir Path directory)
      throws Exception {
    try (var cluster = new StartedCluster(directory)) {
      JsonNode nodes =
          cluster.startNodes("--workers", 1, "--set", "worker.decommission-timeout=1h");
      ProcessHandle worker = ProcessHandle.of(nodes.at("/workers/0/pid").asLong()).orElseThrow();
      var job = new GatedJob(directory, "job");
      cluster.runCommand(job.createArguments(), "--detach", "--verify=off").requireSuccess();
      job.waitUntilStarted();

      worker.destroy();
      Polling.waitUntil(
          "the worker drains", () -> cluster.runCommand("workers").stdout().contains("DRAINING"));
      job.openGate();
      Polling.waitUntil("the worker has left", () -> cluster.queryJson("workers").isEmpty());
      Polling.waitUntil("its process has ended", () -> worker.info().command().isEmpty());
      Files.move(Path.of(nodes.at("/workers/0/dataDirectory").asText()), directory.resolve("old"));
      cluster.runClusterCommand("start");

      JsonNode status = cluster.queryJson("wait", job.id());
      assertThat(status.get("state").asText()).isEqualTo("COMMITTED");
      assertThat(status.at("/attempts/reruns").asInt(-1)).isZero();
      assertThat(status.at("/attempts/lost").asInt(-1)).isZero();
    }
  }
}
