package dev.millrace.systemtests.fault;

import dev.millrace.systemtests.check.Violation;
import dev.millrace.systemtests.cluster.TestCluster;
import dev.millrace.systemtests.support.Polling;
import dev.millrace.systemtests.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Ends a run on a {@link TestCluster} whose faults have been healed. */
public final class FinalInspection {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private FinalInspection() {}

  /**
   * Waits for the jobs, checks that no node crashed and that no job's files remain, destroys every
   * worker and then checks the promises.
   */
  public static List<Violation> findViolations(TestCluster cluster, Workload workload)
      throws IOException {
    workload.awaitJobs();
    List<Violation> violations = new ArrayList<>();
    for (String crash : cluster.listCrashes()) {
      violations.add(new Violation("No crash", "cluster", crash));
    }
    if (Polling.tryWaitFor(
            CLEANUP_TIMEOUT,
            POLL_INTERVAL,
            () -> Optional.of(listLeakedFiles(cluster, workload)).filter(List::isEmpty))
        .isEmpty()) {
      for (String file : listLeakedFiles(cluster, workload)) {
        violations.add(new Violation("No leaked file", file, "remains after its job has ended"));
      }
    }
    cluster.destroyWorkers();
    violations.addAll(0, workload.checkPromises());
    return violations;
  }

  private static List<String> listLeakedFiles(TestCluster cluster, Workload workload) {
    List<String> files = new ArrayList<>(workload.listStagingDirectories());
    cluster.getWorkers().stream()
        .filter(worker -> worker.getProcess().isAlive())
        .flatMap(worker -> worker.listJobFiles().stream().limit(1))
        .forEach(file -> files.add(file.toString()));
    return files;
  }
}
