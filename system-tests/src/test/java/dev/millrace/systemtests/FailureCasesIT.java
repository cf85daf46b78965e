package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.cluster.ClusterSpec;
import dev.millrace.systemtests.cluster.Link;
import dev.millrace.systemtests.cluster.WorkerNode;
import dev.millrace.systemtests.cluster.WorkerNode.DiskState;
import dev.millrace.systemtests.fault.FaultInjector;
import dev.millrace.systemtests.fault.FaultKind;
import dev.millrace.systemtests.fault.Phase;
import dev.millrace.systemtests.probe.Execution;
import dev.millrace.systemtests.probe.Execution.Point;
import dev.millrace.systemtests.support.Gates.Gate;
import dev.millrace.systemtests.support.Polling;
import dev.millrace.systemtests.workload.JobKind;
import dev.millrace.systemtests.workload.JobRun;
import dev.millrace.systemtests.workload.JobTemplate;
import dev.millrace.systemtests.workload.PreparedJob;
import dev.millrace.systemtests.workload.SeededInput;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Sequences of events that have given wrong output in other engines. */
class FailureCasesIT extends OwnClusterTestBase {
  @Test
  void failsWhenARerunFindsItsInputReplacedByDataOfEqualLength() throws IOException {
    startCluster(ClusterSpec.ofWorkers(2, 1));
    Gate<Execution> reducers =
        workload.getTaskGates().holdAll(task -> task.isAt(Point.REDUCE_START));
    JobRun run = startJob(JobKind.LIST_VALUES, 10, 2);
    reducers.awaitFirstArrival();

    Path input = Path.of(URI.create(workload.getStorage().resolveUri("input/0/lines-0000.tsv")));
    Files.writeString(input, Files.readString(input).replace('1', '2'));
    cluster.destroyWorkers();
    reducers.open();
    cluster.startStoppedNodes();

    CommandResult result = run.awaitEnd();
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.parseJson().path("failure").asText()).contains("lines-0000.tsv", "changed");
    assertThat(workload.getStorage().listDirectory("output/" + run.getId())).isEmpty();
  }

  @Test
  void failsWhenItsStagingDirectoryIsDeleted() throws IOException {
    startCluster(ClusterSpec.ofWorkers(2, 1));
    Gate<Execution> reducers =
        workload.getTaskGates().holdAll(task -> task.isAt(Point.REDUCE_START));
    JobRun run = startJob(JobKind.LIST_VALUES, 10, 4);
    reducers.awaitFirstArrival();

    Path outputParent = Path.of(URI.create(workload.getStorage().resolveUri("output")));
    try (Stream<Path> entries = Files.list(outputParent)) {
      Files.move(entries.findFirst().orElseThrow(), directory.resolve("deleted-staging"));
    }
    reducers.open();

    CommandResult result = run.awaitEnd();
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.parseJson().path("failure").asText())
        .contains("staging directory was deleted");
  }

  @Test
  void ignoresTheFileOfAWorkerThatDiedBeforeReportingIt() throws IOException {
    startCluster(ClusterSpec.ofWorkers(2, 1));
    Gate<Execution> reducer =
        workload.getTaskGates().holdFirst(1, task -> task.isAt(Point.REDUCE_END));
    JobRun run = startJob(JobKind.STAMP_ATTEMPT, 10, 1, "--backups", "off");
    WorkerNode target =
        cluster.findWorkerOfExecutor(reducer.awaitFirstArrival().pid()).orElseThrow();

    target.getControlLinks().forEach(link -> link.blockDirection(Link.Direction.TO_SERVER));
    reducer.open();
    Polling.waitUntil("the file is written", () -> countStagedFiles() == 1);
    target.destroy();

    run.awaitEnd().requireSuccess();
    assertThat(listExecutions(Point.REDUCE_END)).hasSizeGreaterThan(1);
    assertPromisesHold();
  }

  @Test
  void keepsValueOrderThroughSpillsAndAWorkerLoss() throws IOException {
    startCluster(ClusterSpec.ofWorkers(3, 1).withTaskMemory("48m"));
    SeededInput twoFilesOf40Megabytes = new SeededInput(1, 2, 400_000, false);
    workload.startJob(
        workload.prepareJob(
            new JobTemplate(JobKind.LIST_VALUES, twoFilesOf40Megabytes, 40_000_000, 2)));

    new FaultInjector(cluster, workload, 1).injectFault(FaultKind.EMPTY_DISK, Phase.SHUFFLE);

    assertPromisesHold();
  }

  @Test
  void acceptsExactlyOneOfSeveralJobsForOneOutputDirectory() throws IOException {
    startCluster(ClusterSpec.ofWorkers(1, 2));
    PreparedJob job = workload.prepareJob(JobTemplate.of(JobKind.LIST_VALUES, 10, 3));
    String outputUri = workload.getStorage().resolveUri("contested");

    List<CompletableFuture<CommandResult>> submissions =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> client.runCommand("run", job.arguments(), "--output", outputUri),
                        Thread::startVirtualThread))
            .limit(4)
            .toList();

    assertThat(submissions)
        .extracting(submission -> submission.join().exitCode())
        .containsExactlyInAnyOrder(0, 2, 2, 2);
    SharedCluster.assertSameFiles(
        Path.of(URI.create(outputUri)),
        Path.of(URI.create(workload.getStorage().resolveUri("expected/0"))));
  }

  @Test
  void cancelledJobFailsAndLeavesNothing() throws IOException {
    startCluster(ClusterSpec.ofWorkers(2, 2));
    Gate<Execution> reducer =
        workload
            .getTaskGates()
            .holdAll(task -> task.isAt(Point.REDUCE_END) && task.taskIndex() == 0);
    JobRun run = startJob(JobKind.LIST_VALUES, 10, 3);
    reducer.awaitFirstArrival();
    waitUntilJob(run, "the other reduces are committed", job -> job.reduces().finished() == 2);

    run.requestCancel().requireSuccess();
    reducer.open();

    assertThat(run.awaitEnd().exitCode()).isEqualTo(1);
    assertPromisesHold();
  }

  @Test
  void executorsEndWithTheirWorker() throws IOException {
    startCluster(ClusterSpec.ofWorkers(1, 2));
    Gate<Execution> map = workload.getTaskGates().holdFirst(1, task -> task.isAt(Point.MAP_START));
    startJob(JobKind.LIST_VALUES, 10, 3, "--backups", "off");
    map.awaitFirstArrival();
    List<ProcessHandle> processes = cluster.getWorkers().getFirst().getProcess().listProcesses();

    processes.getFirst().destroyForcibly();

    try {
      Polling.waitUntil(
          "the executors have exited",
          () -> processes.stream().allMatch(process -> process.info().command().isEmpty()));
    } finally {
      processes.forEach(ProcessHandle::destroyForcibly);
    }
    cluster.getWorkers().getFirst().restart(DiskState.INTACT);
    workload.awaitJobs();
    assertThat(workload.checkPromises()).isEmpty();
  }
}
