package dev.millrace.systemtests;

import dev.millrace.systemtests.check.Violation;
import dev.millrace.systemtests.cluster.ClusterSpec;
import dev.millrace.systemtests.cluster.TestCluster;
import dev.millrace.systemtests.cluster.WorkerResources;
import dev.millrace.systemtests.fault.FaultInjector;
import dev.millrace.systemtests.fault.FaultKind;
import dev.millrace.systemtests.fault.FinalInspection;
import dev.millrace.systemtests.fault.RandomFaults;
import dev.millrace.systemtests.support.FileTrees;
import dev.millrace.systemtests.workload.RandomClients;
import dev.millrace.systemtests.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "local",
    description = "Starts a cluster on this machine and injects random faults.")
final class LocalCommand implements Callable<Integer> {
  private static final long WORKER_DISK_BYTES = 4L << 30;

  enum Storage {
    FILE,
    HDFS
  }

  @Mixin WorkloadOptions options = new WorkloadOptions();

  @Option(
      names = "--storage",
      paramLabel = "file|hdfs",
      description = "Holds input, output and log.")
  Storage storage = Storage.FILE;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "The first has one slot, the others two.")
  int workerCount = 5;

  @Option(names = "--task-memory", paramLabel = "SIZE", description = "The memory of one slot.")
  String taskMemory = "128m";

  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      description =
          "An address of this machine for the nodes. Off loopback they use TLS and encrypt the shuffle.")
  String host = "127.0.0.1";

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "The kinds to inject.")
  List<FaultKind> requestedKinds = new ArrayList<>(List.of(FaultKind.values()));

  @Option(
      names = "--concurrent-faults",
      paramLabel = "N",
      description = "How many faults may overlap.")
  int sequenceCount = 2;

  @Option(names = "--keep", description = "Keep the history, logs and data of a run that passes.")
  boolean keepFiles;

  @Override
  public Integer call() throws IOException {
    Path directory = options.createRunDirectory();
    List<FaultKind> kinds = selectKinds(directory);
    ClusterSpec spec =
        ClusterSpec.ofSlots(IntStream.range(0, workerCount).mapToObj(i -> i == 0 ? 1 : 2).toList())
            .withHost(host)
            .withCoordinators(2)
            .withTaskMemory(taskMemory)
            .withHdfs(storage == Storage.HDFS)
            .withOwnDisks(
                kinds.stream().anyMatch(FaultKind::requiresOwnDisks) ? WORKER_DISK_BYTES : 0);
    List<Violation> violations;
    try (TestCluster cluster = new TestCluster(directory, spec);
        Workload workload =
            options.createWorkload(
                cluster.getClient(), cluster.getStorageUri(), directory, "127.0.0.1")) {
      RandomClients clients = options.startClients(workload);
      FaultInjector injector = new FaultInjector(cluster, workload, options.seed);
      RandomFaults.injectUntil(
          clients::hasEnded, injector, kinds, kinds.isEmpty() ? 0 : sequenceCount, options.seed);
      clients.awaitEnd();
      violations = FinalInspection.findViolations(cluster, workload);
      System.out.print(Summary.formatSummary(workload.getHistory(), violations));
    }
    if (violations.isEmpty() && !keepFiles) {
      FileTrees.deleteContents(directory);
      Files.delete(directory);
    }
    return violations.isEmpty() ? 0 : 1;
  }

  private List<FaultKind> selectKinds(Path directory) {
    List<FaultKind> kinds = new ArrayList<>(requestedKinds);
    kinds.removeIf(kind -> kind.requiresHdfs() && storage != Storage.HDFS);
    if (kinds.stream().anyMatch(FaultKind::requiresOwnDisks)) {
      WorkerResources.findUnavailableReason(directory)
          .ifPresent(
              reason -> {
                System.out.println("Skipping slow and full disks, because " + reason);
                kinds.removeIf(FaultKind::requiresOwnDisks);
              });
    }
    return kinds;
  }
}
