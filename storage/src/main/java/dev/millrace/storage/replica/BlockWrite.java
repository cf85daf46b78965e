package dev.millrace.storage.replica;

import static dev.millrace.storage.replica.WriteHistory.SLOW_FACTOR;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageUnavailableException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which of a new block's replicas are slow, when it needs another one, and when it is
 * durable. Callers hold the window's monitor, except for {@link #addReplica}.
 */
final class BlockWrite {
  private static final Logger LOG = LoggerFactory.getLogger(BlockWrite.class);

  /** Where no other server is available, a block is durable with this many synced replicas. */
  private static final int MIN_REPLICA_COUNT = 2;

  private static final int MAX_ADDITIONAL_REPLICA_COUNT = 5;

  private final WriteContext context;
  private final NewFile.Block block;
  private final long startOffset;
  private final int replication;
  private final List<ReplicaWrite> replicas = new ArrayList<>();
  private long endOffset;
  private boolean canAddReplica = true;

  BlockWrite(WriteContext context, NewFile.Block block) {
    this.context = context;
    this.block = block;
    replication = context.file().getReplication();
    startOffset = context.window().getEndOffset();
    endOffset = startOffset + context.file().getBlockBytes();
  }

  void start() {
    block.listTargets().forEach(this::startReplica);
  }

  void cancel() {
    canAddReplica = false;
    replicas.forEach(ReplicaWrite::cancel);
  }

  long getStartOffset() {
    return startOffset;
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Ends the file's last block. */
  void setEndOffset(long endOffset) {
    this.endOffset = endOffset;
  }

  Set<String> listDurableServers() {
    return listServers(ReplicaWrite::isDurable);
  }

  /** The window keeps a chunk for each replica that has reached it and is not slow. */
  boolean needsChunk(long offset, long nowNanos) {
    if (offset >= endOffset) {
      return false;
    }
    for (ReplicaWrite replica : replicas) {
      if (replica.isRunning() && replica.getOffset() == offset && !isSlow(replica, nowNanos)) {
        return true;
      }
    }
    return false;
  }

  /**
   * A failed replica is replaced at once. A slow one is raced only after all others are durable, so
   * the race uses capacity that this block has released.
   */
  boolean needsReplica(long nowNanos) {
    return canAddReplica
        && countReplicas(ReplicaWrite::isDurable) < replication
        && (countReplicas(replica -> replica.getFailure() == null) < replication
            || waitsOnlyForSlowReplicas(nowNanos));
  }

  /**
   * Starts a replica on another server, if there is one. Called without the monitor.
   *
   * @param stalledServers servers to use only if the block cannot become durable without them
   */
  void addReplica(Set<String> stalledServers) throws StorageException {
    long nowNanos = System.nanoTime();
    Set<String> keptServers;
    Set<String> excludedServers;
    synchronized (context.window()) {
      keptServers =
          listServers(replica -> replica.getFailure() == null && !isSlow(replica, nowNanos));
      excludedServers = listServers(_ -> true);
    }
    if (keptServers.size() >= getMinReplicaCount()) {
      excludedServers.addAll(stalledServers);
    }
    Set<String> avoidedServers = new HashSet<>(excludedServers);
    avoidedServers.addAll(context.writer().avoidedServers.listServers(nowNanos));
    Optional<ReplicaTarget> target = block.findAdditionalTarget(keptServers, avoidedServers);
    if (target.isEmpty() && !avoidedServers.equals(excludedServers)) {
      target = block.findAdditionalTarget(keptServers, excludedServers);
    }
    synchronized (context.window()) {
      if (target.isPresent() && canAddReplica) {
        LOG.info(
            "Adding a replica on {} to the block at offset {} of {}, which has {}",
            target.get().server(),
            startOffset,
            context.file().getPath(),
            describeReplicas(nowNanos));
        startReplica(target.get());
      }
      canAddReplica &=
          target.isPresent() && replicas.size() < replication + MAX_ADDITIONAL_REPLICA_COUNT;
    }
  }

  boolean isDurable(long nowNanos) {
    int durableCount = countReplicas(ReplicaWrite::isDurable);
    return durableCount >= replication
        || (durableCount >= getMinReplicaCount()
            && !canAddReplica
            && waitsOnlyForSlowReplicas(nowNanos));
  }

  /**
   * Cancels the replicas that lost a race, after the block has become durable.
   *
   * @return the slow replicas that continue, because no other server could replace them
   */
  List<ReplicaWrite> cancelSurplusReplicas(long nowNanos) {
    for (String server : listServers(ReplicaWrite::isRunning)) {
      context.writer().avoidedServers.addServer(server, nowNanos);
    }
    if (countReplicas(ReplicaWrite::isDurable) >= replication) {
      cancel();
    }
    return replicas.stream().filter(ReplicaWrite::isRunning).toList();
  }

  Set<String> listSlowServers(long nowNanos) {
    return listServers(replica -> isSlow(replica, nowNanos));
  }

  /** Throws if too few replicas remain, or if none of them can still receive every byte. */
  void verifyCanBecomeDurable(long nowNanos) throws StorageException {
    long windowOffset = Math.min(context.window().getStartOffset(), endOffset);
    boolean hasSource =
        windowOffset <= startOffset
            || countReplicas(
                    replica -> replica.getFailure() == null && replica.getOffset() >= windowOffset)
                > 0;
    if (!hasSource
        || (!canAddReplica
            && countReplicas(replica -> replica.getFailure() == null) < getMinReplicaCount())) {
      throw new StorageUnavailableException(
          "Cannot write %s: fewer than %d DataNodes can store the block at offset %d: %s"
              .formatted(
                  context.file().getPath(),
                  getMinReplicaCount(),
                  startOffset,
                  describeReplicas(nowNanos)),
          null);
    }
  }

  /**
   * A replica is slow if its request is overdue and two others are much faster with the same bytes.
   * One faster replica may be the local one beside a saturated link, so it suffices only if this
   * replica has made no progress for twice the timeout.
   */
  private boolean isSlow(ReplicaWrite replica, long nowNanos) {
    WriteHistory history = context.writer().history;
    long latencyNanos = replica.getLatencyNanos(nowNanos);
    if (!replica.isRunning() || !history.isOverdue(latencyNanos, nowNanos)) {
      return false;
    }
    int fasterCount =
        countReplicas(
            other ->
                other.getFailure() == null
                    && other.getOffset() >= Math.max(replica.getOffset(), startOffset + 1)
                    && SLOW_FACTOR * other.getLatencyNanos(nowNanos) < latencyNanos);
    return fasterCount >= 2
        || (fasterCount == 1 && history.isOverdue(replica.getStallNanos(nowNanos) / 2, nowNanos));
  }

  private boolean waitsOnlyForSlowReplicas(long nowNanos) {
    return countReplicas(replica -> replica.isRunning() && !isSlow(replica, nowNanos)) == 0;
  }

  private int getMinReplicaCount() {
    return Math.min(MIN_REPLICA_COUNT, replication);
  }

  private void startReplica(ReplicaTarget target) {
    var replica = new ReplicaWrite(context, this, target);
    replicas.add(replica);
    replica.start();
  }

  private int countReplicas(Predicate<ReplicaWrite> predicate) {
    return (int) replicas.stream().filter(predicate).count();
  }

  private Set<String> listServers(Predicate<ReplicaWrite> predicate) {
    return replicas.stream()
        .filter(predicate)
        .map(ReplicaWrite::getServer)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private String describeReplicas(long nowNanos) {
    return replicas.stream()
        .map(
            replica ->
                "%s (%s)"
                    .formatted(
                        replica.getServer(),
                        replica.getFailure() == null
                            ? "latency " + replica.getLatencyNanos(nowNanos) / 1_000_000 + " ms"
                            : replica.getFailure()))
        .collect(Collectors.joining(", "));
  }
}
