package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.millrace.systemtests.SharedCluster;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.support.Polling;
import dev.millrace.systemtests.support.Processes;
import dev.millrace.testsupport.ExternalPrograms;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Order(1)
class LocalClusterIT {
  @TempDir private Path directory;

  @Test
  void restartsOnlyDeadNodesAndFollowsNewLeader() throws Exception {
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      JsonNode before = cluster.startNodes("--workers", 2, "--coordinators", 2);
      for (String name : List.of("admin.token", "cluster.secret")) {
        assertThat(Files.getPosixFilePermissions(cluster.directory().resolve("keys/" + name)))
            .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      }
      var job = new GatedJob(directory, "failover");
      List<Object> arguments = job.createArguments();
      var run =
          CompletableFuture.supplyAsync(
              () -> cluster.runCommand(arguments), Thread::startVirtualThread);
      job.waitUntilStarted();

      int leaderIndex = before.at("/coordinators/0/leader").asBoolean() ? 0 : 1;
      killNode(before.get("coordinators").get(leaderIndex));
      killNode(before.at("/workers/0"));
      job.openGate();

      run.get().requireSuccess();
      assertThat(cluster.runClusterCommand("status").at("/workers/0/alive").asBoolean()).isFalse();
      JsonNode after = cluster.startNodes();
      assertThat(after.findValuesAsText("url")).isEqualTo(before.findValuesAsText("url"));
      assertThat(after.findValuesAsText("alive")).containsExactly("true", "true", "true", "true");
      assertThat(after.findValuesAsText("pid"))
          .filteredOn(before.findValuesAsText("pid")::contains)
          .hasSize(2);
    }
    assertThat(StartedCluster.findProcesses(directory)).isEmpty();
  }

  @Test
  void failsAJobIfNoWorkerCanStartAnExecutor() throws Exception {
    CommandResult result = runWithExecutorOptions("-XX:+NoSuchOption");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr())
        .contains("No worker can run the job", "worker.executor-options", "NoSuchOption");
  }

  @Test
  void ignoresSpacesAroundExecutorOptions() throws Exception {
    runWithExecutorOptions(" -Dfirst=1  -Dsecond=2 ").requireSuccess();
  }

  private CommandResult runWithExecutorOptions(String options) throws Exception {
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      cluster.startNodes("--workers", 2, "--set", "worker.executor-options=" + options);
      Path input = Files.writeString(directory.resolve("input"), "a\n");
      return cluster.runCommand(
          "run", "--mapper", "cat", "--input", input, "--output", directory.resolve("output"));
    }
  }

  @Test
  void refusesAnInvalidOutputPathWhateverTheUsersLanguage() throws Exception {
    Path file = Files.writeString(directory.resolve("file"), "a\n");
    ProcessBuilder builder =
        Cli.buildProcess(
            "run", "--mapper", "cat", "--input", file, "--output", file.resolve("a/b"));
    builder.environment().put("LANGUAGE", "de");

    CommandResult result = Cli.runProcess(builder);

    assertThat(result.stderr()).contains("Not a directory");
    assertThat(result.exitCode()).isEqualTo(2);
  }

  @Test
  void reportsUnknownOutcomeWhileCoordinatorIsDownAndThenResumes() throws Exception {
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      JsonNode status = cluster.startNodes("--workers", 1);
      var job = new GatedJob(directory, "resumed");
      assertThat(cluster.runCommand(job.createArguments(), "--detach").stdout())
          .isEqualTo("resumed\n");
      killNode(status.at("/coordinators/0"));

      CommandResult unknown = cluster.runCommand("wait", job.id(), "--retry-timeout", "1s");
      assertThat(unknown.exitCode()).isEqualTo(3);
      assertThat(unknown.stderr()).contains("the outcome of job resumed is unknown");

      cluster.runClusterCommand("stop");
      job.openGate();
      cluster.startNodes();
      cluster.runCommand("wait", job.id()).requireSuccess();
    }
  }

  @Test
  void concurrentJobsStayDistinctWhileTheClockIsFrozen() throws Exception {
    ExternalPrograms.assumeInstalled("faketime", Files.isExecutable(Path.of("/usr/bin/faketime")));
    String script =
        """
        "$0" cluster start --dir cluster --workers 1 --slots 2 --task-memory 128m >&2
        index=0
        for output in contested contested contested first second; do
          printf 'key\\t%d\\n' $((++index)) > input-$index
          { "$0" run --cluster cluster --mapper cat --input input-$index --output $output >&2 &&
            cmp input-$index $output/part-00000; echo "$output $?"; } &
        done
        wait
        "$0" jobs --cluster cluster --json > jobs.json
        "$0" cluster stop --dir cluster >&2
        """;
    ProcessBuilder builder = Cli.buildProcess().directory(directory.toFile());
    builder.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0"); // It makes timed waits spin.
    builder.environment().put("NO_FAKE_STAT", "1");
    builder
        .command()
        .addAll(
            0,
            List.of(
                "faketime",
                "-m",
                "--exclude-monotonic",
                "-f",
                "2100-01-01 00:00:00",
                "bash",
                "-c",
                script));

    assertThat(Cli.runProcess(builder).requireSuccess().stdout().lines())
        .containsExactlyInAnyOrder(
            "contested 0", "contested 2", "contested 2", "first 0", "second 0");
    JsonNode jobs = new ObjectMapper().readTree(directory.resolve("jobs.json").toFile());
    assertThat(jobs.findValues("submitEpochMillis"))
        .hasSize(3)
        .allMatch(time -> time.asLong() > Instant.parse("2099-01-01T00:00:00Z").toEpochMilli());
  }

  @Test
  void deletingStoppedClusterDeletesStagingDirectories() throws Exception {
    var job = new GatedJob(directory, "active");
    var cluster = new StartedCluster(directory.resolve("cluster"));
    try (cluster) {
      cluster.startNodes("--workers", 1);
      cluster.runCommand(job.createArguments(), "--detach").requireSuccess();
      job.waitUntilStarted();
    }
    assertThat(job.getOutputDirectory().getParent()).isNotEmptyDirectory();

    cluster.runClusterCommand("stop", "--delete");

    assertThat(job.getOutputDirectory().getParent()).isEmptyDirectory();
    assertThat(StartedCluster.findProcesses(cluster.directory())).isEmpty();
  }

  @Test
  void keepsProcessThatReusesPidAndFilesOfOthers() throws Exception {
    var cluster = new StartedCluster(directory);
    killNode(cluster.startNodes("--workers", 0).at("/coordinators/0"));
    Files.writeString(directory.resolve("notes.txt"), "not the cluster's");
    Process unrelatedProcess = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(
          directory.resolve("nodes/coordinator-0/pid"), unrelatedProcess.pid() + "\n");

      cluster.runClusterCommand("stop", "--delete");

      assertThat(unrelatedProcess.isAlive()).isTrue();
      assertThat(SharedCluster.listNames(directory)).containsExactly("notes.txt");
    } finally {
      unrelatedProcess.destroy();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TERM", "KILL"})
  void removesTemporaryClusterAfterSignal(String signal) throws Exception {
    var job = new GatedJob(directory, "interrupted");
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    ProcessBuilder builder = Cli.buildProcess(job.createArguments());
    builder.environment().put("TMPDIR", temporaryDirectory.toString());
    Process client = builder.start();
    job.waitUntilStarted();

    Processes.sendSignal(signal, List.of(client.toHandle()));

    Polling.waitUntil(
        "all temporary files are deleted", () -> temporaryDirectory.toFile().list().length == 0);
    Polling.waitUntil(
        "all processes have ended", () -> StartedCluster.findProcesses(directory).isEmpty());
    assertThat(job.getOutputDirectory().getParent()).isEmptyDirectory();
  }

  @Test
  void restartsKilledNodesOfTemporaryCluster() throws Exception {
    var job = new GatedJob(directory, "survivor");
    ProcessBuilder builder = Cli.buildProcess(job.createArguments());
    builder.environment().put("TMPDIR", directory.toString());
    var run =
        CompletableFuture.supplyAsync(() -> Cli.runProcess(builder), Thread::startVirtualThread);
    job.waitUntilStarted();

    List<ProcessHandle> nodes =
        StartedCluster.findProcesses(directory).stream()
            .filter(
                process ->
                    process
                        .info()
                        .commandLine()
                        .orElse("")
                        .matches(".*Main (worker|coordinator) .*"))
            .toList();
    nodes.forEach(ProcessHandle::destroyForcibly);
    job.openGate();

    assertThat(nodes).hasSize(2);
    assertThat(run.get().requireSuccess().stderr()).contains("restarting");
  }

  private static void killNode(JsonNode node) {
    ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly();
  }
}
