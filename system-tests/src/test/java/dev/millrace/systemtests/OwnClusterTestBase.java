package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.systemtests.client.ClusterClient;
import dev.millrace.systemtests.cluster.ClusterSpec;
import dev.millrace.systemtests.cluster.TestCluster;
import dev.millrace.systemtests.fault.FinalInspection;
import dev.millrace.systemtests.history.HistoryEvent;
import dev.millrace.systemtests.probe.Execution;
import dev.millrace.systemtests.probe.Execution.Point;
import dev.millrace.systemtests.support.FileTrees;
import dev.millrace.systemtests.support.Polling;
import dev.millrace.systemtests.workload.JobKind;
import dev.millrace.systemtests.workload.JobRun;
import dev.millrace.systemtests.workload.JobTemplate;
import dev.millrace.systemtests.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A base for tests that each start a cluster, inject faults and end by checking every promise. */
@org.junit.jupiter.api.parallel.Execution(ExecutionMode.CONCURRENT)
abstract class OwnClusterTestBase {
  private static final int MAX_TASK_DELAY_MILLIS = 20;

  @TempDir Path directory;
  TestCluster cluster;
  ClusterClient client;
  Workload workload;

  void startCluster(ClusterSpec spec) throws IOException {
    cluster = new TestCluster(directory, spec);
    client = cluster.getClient();
    workload =
        new Workload(
            client, cluster.getStorageUri(), directory, "127.0.0.1", MAX_TASK_DELAY_MILLIS);
  }

  JobRun startJob(JobKind kind, int mapCount, int reducerCount, Object... options)
      throws IOException {
    return workload.startJob(
        workload.prepareJob(JobTemplate.of(kind, mapCount, reducerCount)), options);
  }

  void waitUntilJob(JobRun run, String description, Predicate<JobSummary> condition) {
    Polling.waitUntil(
        description + "; see " + directory,
        () -> condition.test(client.getStatus(run.getId()).summary()));
  }

  List<AttemptView> listAttempts(JobRun run, TaskKind kind) {
    return client.listAttempts(run.getId()).stream()
        .filter(attempt -> attempt.kind() == kind)
        .toList();
  }

  List<Execution> listExecutions(Point point) {
    return workload.getHistory().listEvents(HistoryEvent.TaskExecuted.class).stream()
        .map(HistoryEvent.TaskExecuted::execution)
        .filter(execution -> execution.isAt(point))
        .toList();
  }

  /** Returns the number of non-empty files that reduce attempts have written to staging. */
  long countStagedFiles() {
    return FileTrees.listFiles(directory.resolve("storage")).stream()
        .filter(file -> file.getParent().endsWith("attempts") && file.toFile().length() > 0)
        .count();
  }

  void assertPromisesHold() throws IOException {
    assertThat(FinalInspection.findViolations(cluster, workload))
        .as("violations; see %s", directory)
        .isEmpty();
  }

  @AfterEach
  void stopCluster() throws IOException {
    try (var _ = cluster;
        var _ = workload) {
      // Closes whichever of the two was started.
    }
  }
}
