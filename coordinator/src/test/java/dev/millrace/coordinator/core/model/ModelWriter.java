package dev.millrace.coordinator.core.model;

import dev.millrace.protocol.message.TransferKind;
import java.util.ArrayList;
import java.util.List;

/** Sends one output file to each of its DataNodes, and replaces one that is slow or silent. */
final class ModelWriter {
  // The timeout grows with the queue at the writer's own disk.
  private static final long MIN_TIMEOUT_MILLIS = 400;
  private static final long MAX_TIMEOUT_MILLIS = 4_000;

  private final ModelCluster cluster;
  private final ModelWorker worker;
  private final ModelJob job;
  private final double fileBytes;
  private final List<ModelWorker> replicas = new ArrayList<>();
  private double writtenBytes;
  private long delayedMillis;

  ModelWriter(ModelCluster cluster, ModelWorker worker, ModelJob job, List<String> replicaHosts) {
    this.cluster = cluster;
    this.worker = worker;
    this.job = job;
    fileBytes = (double) job.outputBytes;
    replicaHosts.forEach(host -> replicas.add(cluster.getStorageWorker(host)));
  }

  /** Advances by one step, and returns the part of the file that is stored. */
  double advanceTime(int stepMillis) {
    if (replicas.isEmpty() || writtenBytes >= fileBytes) {
      return 1;
    }
    delayedMillis = replicas.stream().anyMatch(this::isFaulty) ? delayedMillis + stepMillis : 0;
    long timeoutMillis = MIN_TIMEOUT_MILLIS * worker.disk.getPreviousRequestCount();
    if (delayedMillis >= Math.clamp(timeoutMillis, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS)) {
      replicas.replaceAll(
          node ->
              isFaulty(node)
                  ? cluster.workers.get(cluster.random.nextInt(cluster.workers.size()))
                  : node);
      delayedMillis = 0;
      cluster.writeTimeoutCount++;
    }
    double byteCount = replicas.stream().anyMatch(this::isPaused) ? 0 : transferBytes();
    replicas.forEach(
        node -> worker.addTransfer(TransferKind.BLOCK_WRITE, node, byteCount, stepMillis));
    writtenBytes += byteCount;
    return Math.min(1, writtenBytes / fileBytes);
  }

  private boolean isPaused(ModelWorker node) {
    return node.paused && job.pausesDataNodes;
  }

  private boolean isFaulty(ModelWorker node) {
    return isPaused(node)
        || node.diskSlowdown > 1
        || (!node.equals(worker) && node.linkSlowdown * node.inboundSlowdown > 1);
  }

  private double transferBytes() {
    List<SharedRate> path = new ArrayList<>();
    for (ModelWorker node : replicas) {
      path.add(node.disk);
      if (!node.host.equals(worker.host)) {
        path.add(worker.outbound);
        path.add(node.inbound);
      }
    }
    double byteCount = path.stream().mapToDouble(SharedRate::getShare).reduce(fileBytes, Math::min);
    path.forEach(resource -> resource.addUse(byteCount));
    return byteCount;
  }
}
