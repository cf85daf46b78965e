package dev.millrace.coordinator.core.shuffle;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.cluster.BoundedScan;
import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.ExtraWorkGate;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.CopyEnded;
import dev.millrace.protocol.message.CopyOutput;
import dev.millrace.protocol.message.MapResult;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a second copy of each of a job's map outputs that is far cheaper to transfer than to
 * recompute, so that a lost or slow worker causes no reruns. One worker's small copies go to one
 * mirror, which replaces it at the cost of one request for each reducer. Large ones are spread, so
 * that no mirror has to serve twice as much as the others. See {@code
 * journal/map-output-copies.md}.
 */
final class OutputCopier {
  private static final double TRANSFER_BYTES_PER_MILLI = 50_000;
  private static final double TRANSFER_OVERHEAD_MILLIS = 5;

  /** The assumed chance that a copy saves the rerun of its map. */
  private static final double LOSS_PROBABILITY = 0.04;

  /** A worker changes its mirror once that holds this much of its output for each reducer. */
  private static final long MIRROR_BYTES_PER_REDUCER = 32 << 10;

  /** One worker's part in copying, as a source and as a mirror. */
  private static final class Peer {
    private final OutputHolder holder;
    private final SequencedSet<MapOutputReplica> outputsToCopy = new LinkedHashSet<>();
    private int outgoingCount;
    private @Nullable Peer mirror;

    /** The bytes that it has sent to {@link #mirror} since that became its mirror. */
    private long mirroredBytes;

    /** The other workers' outputs of which it holds or downloads a copy. */
    private final Set<MapOutputReplica> mirroredOutputs = new LinkedHashSet<>();

    private Peer(OutputHolder holder) {
      this.holder = holder;
    }
  }

  private final Job job;
  private final Outbox outbox;
  private final Cluster cluster;
  private final ExtraWorkGate gate;
  private final TaskGraph graph;
  private final Map<OutputHolder, Peer> peers = new HashMap<>();

  /** In the order in which they become mirrors. */
  private final SequencedSet<Peer> candidates = new LinkedHashSet<>();

  // A map has at most one of these two.
  private final Map<Task, Transfer> transfers = new HashMap<>();
  private final Map<Task, MapOutputReplica> copies = new HashMap<>();

  OutputCopier(Job job, Outbox outbox, Cluster cluster, ExtraWorkGate gate, TaskGraph graph) {
    this.job = job;
    this.outbox = outbox;
    this.cluster = cluster;
    this.gate = gate;
    this.graph = graph;
  }

  void addHolder(OutputHolder holder) {
    Peer peer = new Peer(holder);
    peers.put(holder, peer);
    candidates.add(peer);
  }

  /** Requires that the worker is disconnected and has no published outputs any more. */
  void removeHolder(OutputHolder holder) {
    for (MapOutputReplica output : List.copyOf(getPeer(holder).mirroredOutputs)) {
      discardCopy(output);
      requestCopy(output);
    }
    candidates.remove(peers.remove(holder));
  }

  @Nullable MapOutputReplica findCopy(Task task) {
    return copies.get(task);
  }

  /** Has a published output copied, if that is cheap enough. */
  void requestCopy(MapOutputReplica output) {
    // Waits for a busy disk lengthen a map, but must not justify more copies.
    Stage maps = job.getMaps();
    double rerunMillis =
        Math.min(
            (double) maps.getDurations().getTypicalMillis(),
            (double) maps.getComputeDurations().getTypicalMillis()
                + (double) output.task().getInputBytes() / TRANSFER_BYTES_PER_MILLI);
    if (job.hasBackupsEnabled()
        && TRANSFER_OVERHEAD_MILLIS + (double) output.byteCount() / TRANSFER_BYTES_PER_MILLI
            <= LOSS_PROBABILITY * rerunMillis
        && gate.tryAdmitCopy(output.task(), output.byteCount())) {
      getPeer(output.holder()).outputsToCopy.add(output);
      startTransfers(getPeer(output.holder()));
    }
  }

  /** Records a complete copy, unless {@code output} has one. */
  boolean tryAdoptCopy(MapOutputReplica output, MapOutputReplica copy) {
    if (findMirror(output.task()) != null) {
      return false;
    }
    getPeer(output.holder()).outputsToCopy.remove(output);
    getPeer(copy.holder()).mirroredOutputs.add(output);
    copies.put(copy.task(), copy);
    return true;
  }

  /** Returns false for a stale report. A failed transfer is not repeated: the map can be rerun. */
  boolean tryEndTransfer(Task task, Worker worker, CopyEnded ended) {
    Transfer transfer = transfers.get(task);
    if (transfer == null
        || !transfer.mirror().getWorker().equals(worker)
        || !transfer.output().id().equals(ended.getAttempt())) {
      return false;
    }
    MapOutputReplica output = transfer.output();
    Peer source = getPeer(output.holder());
    removeCopy(output, transfer.mirror());
    if (ended.getSucceeded()) {
      tryAdoptCopy(
          output, new MapOutputReplica(output.id(), task, transfer.mirror(), output.byteCount()));
    } else {
      source.mirror = null;
    }
    startTransfers(source);
    return true;
  }

  /** Deletes or cancels the copy of a published output. */
  void discardCopy(MapOutputReplica output) {
    getPeer(output.holder()).outputsToCopy.remove(output);
    OutputHolder mirror = findMirror(output.task());
    if (mirror != null) {
      removeCopy(output, mirror);
      graph.sendCancel(mirror.getWorker(), output.id());
    }
  }

  void discardCopyOn(MapOutputReplica output, Worker worker) {
    OutputHolder mirror = findMirror(output.task());
    if (mirror != null && mirror.getWorker().equals(worker)) {
      discardCopy(output);
    }
  }

  /** Stops tracking a copy that is about to be published, but leaves its file. */
  void detachCopy(MapOutputReplica copy) {
    removeCopy(
        requireNonNull(copy.holder().getJobOutputs().findOutput(copy.task())), copy.holder());
  }

  private @Nullable OutputHolder findMirror(Task task) {
    Transfer transfer = transfers.get(task);
    MapOutputReplica copy = copies.get(task);
    return transfer != null ? transfer.mirror() : copy != null ? copy.holder() : null;
  }

  private void removeCopy(MapOutputReplica output, OutputHolder mirror) {
    getPeer(mirror).mirroredOutputs.remove(output);
    copies.remove(output.task());
    if (transfers.remove(output.task()) != null) {
      getPeer(output.holder()).outgoingCount--;
    }
  }

  private void startTransfers(Peer source) {
    while (!source.outputsToCopy.isEmpty()
        && source.outgoingCount <= source.holder.getWorker().getSlotCount()
        && job.needsMapOutput()) {
      Peer mirror = chooseMirror(source);
      if (mirror == null) {
        return;
      }
      MapOutputReplica output = source.outputsToCopy.removeFirst();
      transfers.put(output.task(), new Transfer(output, mirror.holder));
      mirror.mirroredOutputs.add(output);
      source.outgoingCount++;
      source.mirroredBytes += output.byteCount();
      outbox.sendMessage(
          mirror.holder.getWorker().getConnectionId(),
          CoordinatorMessage.newBuilder().setCopyOutput(buildCommand(output)));
    }
  }

  private static CopyOutput.Builder buildCommand(MapOutputReplica output) {
    MapResult.Builder result =
        MapResult.newBuilder()
            .setDigest(output.task().getWinner().getResult().getMap().getDigest())
            .setStoredBytes(output.byteCount());
    return CopyOutput.newBuilder()
        .setSource(output.getWorker().getSource())
        .setInventoryEntry(
            AttemptEnded.newBuilder()
                .setAttempt(output.id())
                .setIsCopy(true)
                .setResult(AttemptResult.newBuilder().setMap(result)));
  }

  /** Changes to the next candidate, in another rack if possible, once the mirror has its share. */
  private @Nullable Peer chooseMirror(Peer source) {
    Peer current = source.mirror != null && canMirror(source.mirror, source) ? source.mirror : null;
    if (current != null
        && source.mirroredBytes < MIRROR_BYTES_PER_REDUCER * job.getReduces().getTaskCount()) {
      return current;
    }
    Predicate<Peer> isAlternative = peer -> canMirror(peer, source) && !peer.equals(current);
    String rack = source.holder.getWorker().getHost().getRack();
    Peer next =
        job.getInput().hasSeveralRacks()
            ? findCandidate(
                isAlternative.and(
                    peer -> !peer.holder.getWorker().getHost().getRack().equals(rack)))
            : null;
    if (next == null) {
      next = findCandidate(isAlternative);
    }
    source.mirror = next == null ? current : next;
    source.mirroredBytes = 0;
    return source.mirror;
  }

  private @Nullable Peer findCandidate(Predicate<Peer> filter) {
    return BoundedScan.findRotating(candidates, peer -> filter.test(peer) ? peer : null);
  }

  private boolean canMirror(Peer candidate, Peer source) {
    Worker worker = candidate.holder.getWorker();
    return worker.isHealthy()
        && !candidate.equals(source)
        && (!worker.getHost().equals(source.holder.getWorker().getHost())
            || cluster.getHostCount() == 1);
  }

  private Peer getPeer(OutputHolder holder) {
    return requireNonNull(peers.get(holder));
  }
}
