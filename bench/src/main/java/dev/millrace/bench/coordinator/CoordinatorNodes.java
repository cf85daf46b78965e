package dev.millrace.bench.coordinator;

import static java.util.Objects.requireNonNull;

import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.client.ClusterAddress;
import dev.millrace.coordinator.core.view.JobState;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.http.api.JobSubmission;
import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.protocol.transport.LoopbackPorts;
import dev.millrace.storage.StoragePath;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.cluster.NodeProcess;
import dev.millrace.systemtests.support.FileTrees;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Coordinator processes with a 2 GB heap, in a temporary directory. */
final class CoordinatorNodes implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final String JAVA_OPTIONS = "MILLRACE_JAVA_OPTIONS";
  private static final long SPLIT_BYTES = 1 << 20;

  final List<HostPort> controlAddresses = new ArrayList<>();
  final ClusterKeys keys;
  final ApiClient client;
  private final Path directory;
  private final Map<URI, NodeProcess> processes = new LinkedHashMap<>();

  CoordinatorNodes(Path parentDirectory, int count) throws IOException {
    directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "coordinator-")
            .toRealPath();
    Path keyDirectory = directory.resolve("keys");
    Cli.runCommand("keys", "generate", "--dir", keyDirectory).requireSuccess();
    keys = ClusterKeys.load(keyDirectory);
    for (int index = 0; index < count; index++) {
      String id = "coordinator-" + index;
      int httpPort = LoopbackPorts.allocatePort();
      int controlPort = LoopbackPorts.allocatePort();
      ProcessBuilder builder =
          Cli.buildProcess(
              "coordinator",
              List.of("--id", id, "--key-directory", keyDirectory),
              List.of("--state-uri", StoragePath.of(directory.resolve("state")).toString()),
              List.of("--http-port", httpPort, "--control-port", controlPort));
      builder
          .environment()
          .put(JAVA_OPTIONS, "-Xmx2g " + System.getenv().getOrDefault(JAVA_OPTIONS, ""));
      NodeProcess process = new NodeProcess(id, builder, directory);
      processes.put(URI.create("http://" + HOST + ":" + httpPort), process);
      controlAddresses.add(new HostPort(HOST, controlPort));
      process.start();
    }
    client =
        new ApiClient(
            new ClusterAddress(
                List.copyOf(processes.keySet()),
                Files.readString(keyDirectory.resolve("admin.token")).strip(),
                null),
            Duration.ofMinutes(1));
  }

  /** Submits a job over a sparse file, which no simulated worker reads. */
  void submitJob(
      String id, int mapCount, int reducerCount, int priority, JobSubmission.Verify verify)
      throws IOException {
    Path input = directory.resolve(id + ".input");
    try (RandomAccessFile file = new RandomAccessFile(input.toFile(), "rw")) {
      file.setLength(mapCount * SPLIT_BYTES);
    }
    client.submitJob(
        new JobSubmission(
            id,
            id,
            new JobSubmission.Program(Map.of(), Map.of(), List.of()),
            List.of(StoragePath.of(input).toString()),
            StoragePath.of(directory.resolve(id)).toString(),
            reducerCount,
            SPLIT_BYTES,
            priority,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            verify,
            null,
            null,
            null));
  }

  /** Waits for the commit, and verifies that it counts each task exactly once. */
  JobStatus awaitCommit(String id) {
    JobStatus status = client.getJob(id);
    while (!status.summary().state().isTerminal()) {
      status = client.awaitJob(id, 10_000);
    }
    int taskCount = status.summary().maps().total() + status.summary().reduces().total();
    if (status.summary().state() != JobState.COMMITTED
        || status.counters().getOrDefault(SimulatedAttempt.TASK_COUNTER, 0L) != taskCount) {
      throw new IllegalStateException("Job " + id + " did not commit each task once: " + status);
    }
    return status;
  }

  NodeProcess findLeader() {
    return requireNonNull(processes.get(client.findLeader().orElseThrow()));
  }

  @Override
  public void close() throws IOException {
    processes.values().forEach(NodeProcess::close);
    FileTrees.deleteContents(directory);
    Files.delete(directory);
  }
}
