package dev.millrace.systemtests.fault;

import dev.millrace.coordinator.core.view.ClusterMetrics;
import dev.millrace.coordinator.core.view.WorkerView;
import dev.millrace.systemtests.client.ClusterClient;
import dev.millrace.systemtests.cluster.Link;
import dev.millrace.systemtests.cluster.WorkerNode;
import dev.millrace.systemtests.cluster.WorkerResources;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** The faults of one worker's processes, links and disk. */
final class WorkerFaults {
  private static final long SLOW_DISK_BYTES_PER_SECOND = 50_000;

  private final WorkerNode worker;
  private final ClusterClient client;
  private final ClusterMetrics metricsBefore;

  WorkerFaults(WorkerNode worker, ClusterClient client, ClusterMetrics metricsBefore) {
    this.worker = worker;
    this.client = client;
    this.metricsBefore = metricsBefore;
  }

  ActiveFault killWorker(WorkerNode.DiskState diskOnReturn) throws IOException {
    worker.kill();
    return new ActiveFault(
        worker.getId(), this::isReportedLost, () -> worker.restart(diskOnReturn));
  }

  ActiveFault pauseWorker() throws IOException {
    worker.getProcess().pause();
    return new ActiveFault(worker.getId(), this::isReportedLost, worker.getProcess()::resume);
  }

  ActiveFault killExecutors() {
    List<ProcessHandle> executors = worker.getProcess().listProcesses().stream().skip(1).toList();
    executors.forEach(ProcessHandle::destroyForcibly);
    return new ActiveFault(worker.getId(), () -> !executors.isEmpty(), () -> {});
  }

  ActiveFault partitionLinks(List<Link> links, Link.Direction... directions) {
    links.forEach(link -> List.of(directions).forEach(link::blockDirection));
    return new ActiveFault(
        worker.getId(), this::isReportedLost, () -> links.forEach(Link::removeImpairments));
  }

  ActiveFault impairLinks(List<Link> links, Consumer<Link> impairment) {
    LongSupplier chunkCount = worker.getShuffleLink()::getImpairedChunkCount;
    long countBefore = chunkCount.getAsLong();
    links.forEach(impairment);
    return new ActiveFault(
        worker.getId(),
        () -> chunkCount.getAsLong() > countBefore,
        () -> links.forEach(Link::removeImpairments));
  }

  ActiveFault throttleDisk() throws IOException {
    WorkerResources resources = worker.getResources();
    resources.limitDiskWrites(SLOW_DISK_BYTES_PER_SECOND);
    return new ActiveFault(
        worker.getId(),
        detectIncrease(metrics -> metrics.attempts().backups()),
        () -> resources.limitDiskWrites(WorkerResources.UNLIMITED_BYTES_PER_SECOND));
  }

  ActiveFault fillDisk() throws IOException {
    WorkerResources resources = worker.getResources();
    // The worker frees space whenever it deletes a file.
    RepeatedAction filler = new RepeatedAction(resources::fillDisk);
    return new ActiveFault(
        worker.getId(),
        () -> client.findWorker(worker.getId()).filter(view -> view.problem() != null).isPresent(),
        () -> {
          filler.stop();
          resources.releaseFilledSpace();
        });
  }

  ActiveFault corruptMapOutputs(FileCorruptor corruptor) throws IOException {
    RepeatedAction action =
        new RepeatedAction(() -> corruptor.corruptNewFiles(worker.listMapOutputs()));
    return new ActiveFault(
        worker.getId(), detectIncrease(metrics -> metrics.attempts().reruns()), action::stop);
  }

  private BooleanSupplier detectIncrease(ToLongFunction<ClusterMetrics> metric) {
    return () ->
        client
            .findMetrics()
            .filter(metrics -> metric.applyAsLong(metrics) > metric.applyAsLong(metricsBefore))
            .isPresent();
  }

  private boolean isReportedLost() {
    return client
        .findWorkers()
        .filter(
            views ->
                views.stream()
                    .noneMatch(
                        view ->
                            view.id().equals(worker.getId())
                                && view.state() != WorkerView.State.LOST))
        .isPresent();
  }
}
