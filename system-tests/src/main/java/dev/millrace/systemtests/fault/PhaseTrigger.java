package dev.millrace.systemtests.fault;

import dev.millrace.coordinator.core.view.JobState;
import dev.millrace.systemtests.cluster.Link;
import dev.millrace.systemtests.cluster.TestCluster;
import dev.millrace.systemtests.cluster.WorkerNode;
import dev.millrace.systemtests.probe.Execution;
import dev.millrace.systemtests.support.Gates.Gate;
import dev.millrace.systemtests.workload.JobRun;
import dev.millrace.systemtests.workload.Workload;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Detects a job in a given phase and, except in {@link Phase#COMMIT}, holds it there.
 *
 * @param detector returns the hit once there is one
 * @param release lets the job continue
 */
record PhaseTrigger(Supplier<Optional<Hit>> detector, Runnable release) {
  /** More than a connection's handshake and a response's header. */
  private static final int MIN_DELIVERED_BYTES = 1_000;

  record Hit(WorkerNode worker, String evidence) {}

  static PhaseTrigger create(
      Phase phase, TestCluster cluster, Workload workload, WorkerNode commitTarget) {
    return switch (phase) {
      case MAP ->
          holdUserCode(
              cluster,
              workload,
              Execution.Point.MAP_END,
              worker -> !worker.listMapOutputs().isEmpty());
      case REDUCE -> holdUserCode(cluster, workload, Execution.Point.REDUCE_END, _ -> true);
      case SHUFFLE -> holdTransfer(cluster);
      case COMMIT ->
          new PhaseTrigger(
              () ->
                  findCommittingJob(cluster, workload)
                      .map(run -> new Hit(commitTarget, run.getId() + " is COMMITTING")),
              () -> {});
    };
  }

  private static PhaseTrigger holdUserCode(
      TestCluster cluster,
      Workload workload,
      Execution.Point point,
      Predicate<WorkerNode> workerFilter) {
    Gate<Execution> gate =
        workload
            .getTaskGates()
            .holdFirst(
                1,
                execution ->
                    execution.isAt(point)
                        && cluster
                            .findWorkerOfExecutor(execution.pid())
                            .filter(workerFilter)
                            .isPresent());
    return new PhaseTrigger(
        () ->
            gate.getArrivals().stream()
                .findFirst()
                .flatMap(
                    execution ->
                        cluster
                            .findWorkerOfExecutor(execution.pid())
                            .map(worker -> new Hit(worker, execution.toString()))),
        gate::open);
  }

  private static PhaseTrigger holdTransfer(TestCluster cluster) {
    Gate<Link.Transfer> gate =
        cluster
            .getTransferGates()
            .holdFirst(1, transfer -> transfer.deliveredBytes() > MIN_DELIVERED_BYTES);
    return new PhaseTrigger(
        () ->
            gate.getArrivals().stream()
                .findFirst()
                .map(
                    transfer ->
                        new Hit(cluster.getWorker(transfer.workerId()), transfer.toString())),
        gate::open);
  }

  private static Optional<JobRun> findCommittingJob(TestCluster cluster, Workload workload) {
    return workload.listRuns().stream()
        .filter(run -> !run.hasEnded())
        .filter(
            run ->
                cluster
                    .getClient()
                    .findStatus(run.getId())
                    .filter(status -> status.summary().state() == JobState.COMMITTING)
                    .isPresent())
        .findFirst();
  }
}
