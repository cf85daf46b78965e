package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.millrace.systemtests.support.Polling;
import dev.millrace.systemtests.support.Processes;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorSignalsIT {
  @Test
  void stoppedLeaderStandsByAfterTheSignalsOfAnOrphanedProcessGroup(@TempDir Path directory)
      throws Exception {
    try (var cluster = new StartedCluster(directory)) {
      JsonNode status = cluster.startNodes("--workers", 0, "--coordinators", 2);
      int leaderIndex = status.at("/coordinators/0/leader").asBoolean() ? 0 : 1;
      List<ProcessHandle> leader = findCoordinator(status, leaderIndex);

      Processes.sendSignal("STOP", leader);
      waitUntilLeading(cluster, 1 - leaderIndex);
      Processes.sendSignal("HUP", leader);
      Processes.sendSignal("CONT", leader);
      Processes.sendSignal("KILL", findCoordinator(status, 1 - leaderIndex));

      assertThat(cluster.queryJson("token", "issue", "prometheus", "--monitoring").has("token"))
          .isTrue();
      waitUntilLeading(cluster, leaderIndex);
    }
  }

  private static List<ProcessHandle> findCoordinator(JsonNode status, int index) {
    return List.of(
        ProcessHandle.of(status.at("/coordinators/" + index + "/pid").asLong()).orElseThrow());
  }

  private static void waitUntilLeading(StartedCluster cluster, int index) {
    Polling.waitUntil(
        "coordinator " + index + " leads",
        () ->
            cluster
                .runClusterCommand("status")
                .at("/coordinators/" + index + "/leader")
                .asBoolean());
  }
}
