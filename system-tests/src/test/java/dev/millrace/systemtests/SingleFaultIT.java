package dev.millrace.systemtests;

import static org.junit.jupiter.api.Assumptions.abort;

import dev.millrace.systemtests.cluster.ClusterSpec;
import dev.millrace.systemtests.cluster.WorkerResources;
import dev.millrace.systemtests.fault.ActiveFault;
import dev.millrace.systemtests.fault.FaultInjector;
import dev.millrace.systemtests.fault.FaultKind;
import dev.millrace.systemtests.fault.Phase;
import dev.millrace.systemtests.probe.Execution;
import dev.millrace.systemtests.probe.Execution.Point;
import dev.millrace.systemtests.support.Gates.Gate;
import dev.millrace.systemtests.support.Polling;
import dev.millrace.systemtests.workload.JobKind;
import dev.millrace.systemtests.workload.JobTemplate;
import dev.millrace.systemtests.workload.PreparedJob;
import dev.millrace.systemtests.workload.RandomClients;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each fault alone, in a known phase, beside concurrent jobs. */
@Order(1)
class SingleFaultIT extends OwnClusterTestBase {
  private static final long WORKER_DISK_BYTES = 2L << 30;
  private static final int CLIENT_COUNT = 2;

  private RandomClients clients;
  private List<PreparedJob> jobs;

  @ParameterizedTest(name = "{0} during {1}")
  @CsvSource({
    "KILL_WORKER, SHUFFLE, SUM",
    "KILL_EXECUTORS, MAP, MAP_ONLY",
    "KILL_EXECUTORS, REDUCE, STREAMING",
    "FULL_PARTITION, SHUFFLE, COMBINE",
    "OUTBOUND_PARTITION, REDUCE, MAP_ONLY",
    "INBOUND_PARTITION, MAP, SECONDARY_SORT",
    "SHUFFLE_PARTITION, SHUFFLE, SUM",
    "FLAKY_LINK, SHUFFLE, STREAMING",
    "CORRUPT_LINK, SHUFFLE, SUM",
    "FULL_DISK, MAP, COMBINE",
    "FLIP_MAP_OUTPUT, MAP, SUM",
    "TRUNCATE_MAP_OUTPUT, MAP, STAMP_ATTEMPT",
    "KILL_LEADER, SHUFFLE, COMBINE",
    "KILL_LEADER, COMMIT, MAP_ONLY",
    "SINGLE_SURVIVOR, SHUFFLE, SUM",
    "LOSE_DATANODE, REDUCE, SUM",
  })
  void jobsFinishWhileTheFaultLasts(FaultKind kind, Phase phase, JobKind secondJob)
      throws IOException {
    ActiveFault fault = injectUnderLoad(kind, phase, secondJob);
    clients.stopSubmitting();
    clients.awaitEnd();

    fault.heal();
    cluster.startStoppedNodes();
    workload.startJob(jobs.getFirst());
    assertPromisesHold();
  }

  @ParameterizedTest(name = "{0} during {1}")
  @CsvSource({
    "KILL_WORKER, MAP, STAMP_ATTEMPT",
    "OLD_DISK, MAP, STAMP_ATTEMPT",
    "EMPTY_DISK, SHUFFLE, COMBINE",
    "PAUSE_WORKER, MAP, MAP_ONLY",
    "PAUSE_WORKER, REDUCE, STAMP_ATTEMPT",
    "SLOW_LINK, SHUFFLE, SECONDARY_SORT",
    "SLOW_DISK, MAP, SUM",
    "KILL_ALL_COORDINATORS, REDUCE, STREAMING",
    "PAUSE_LEADER, REDUCE, FAILING",
    "PAUSE_LEADER, COMMIT, SUM",
    "RESTART_NAMENODE, REDUCE, MAP_ONLY",
    "RESTART_NAMENODE, COMMIT, SUM",
  })
  void theFaultEndsWhileJobsRun(FaultKind kind, Phase phase, JobKind secondJob) throws IOException {
    ActiveFault fault = injectUnderLoad(kind, phase, secondJob);
    Gate<Execution> firstPartitions =
        workload
            .getTaskGates()
            .holdAll(task -> task.isAt(Point.REDUCE_END) && task.taskIndex() == 0);

    fault.heal();
    cluster.startStoppedNodes();
    firstPartitions.open();
    clients.stopSubmitting();
    clients.awaitEnd();
    workload.startJob(jobs.getFirst());
    assertPromisesHold();
  }

  /** Fails unless the fault begins in {@code phase} and then has a visible effect. */
  private ActiveFault injectUnderLoad(FaultKind kind, Phase phase, JobKind secondJob)
      throws IOException {
    if (kind.requiresOwnDisks()) {
      WorkerResources.findUnavailableReason(directory).ifPresent(reason -> abort(reason));
    }
    startCluster(
        ClusterSpec.ofSlots(List.of(1, 2, 2))
            .withCoordinators(2)
            .withHdfs(kind.requiresHdfs())
            .withOwnDisks(kind.requiresOwnDisks() ? WORKER_DISK_BYTES : 0));
    jobs =
        List.of(
            workload.prepareJob(
                JobTemplate.of(JobKind.LIST_VALUES, 30, phase == Phase.COMMIT ? 60 : 5)),
            workload.prepareJob(
                JobTemplate.of(secondJob, 30, secondJob == JobKind.MAP_ONLY ? 0 : 3)));
    clients = new RandomClients(workload, jobs, 1, CLIENT_COUNT, Integer.MAX_VALUE);

    ActiveFault fault = new FaultInjector(cluster, workload, 1).injectFault(kind, phase);
    Polling.waitUntil(kind + " has an effect; see " + directory, fault::hasTakenEffect);
    return fault;
  }

  @AfterEach
  void stopClients() {
    if (clients != null) {
      clients.stopSubmitting();
    }
  }
}
