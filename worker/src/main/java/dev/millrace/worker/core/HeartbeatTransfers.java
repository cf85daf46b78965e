package dev.millrace.worker.core;

import dev.millrace.protocol.message.TransferKind;
import dev.millrace.protocol.message.TransferTotal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Sums what a worker's attempts and copies transfer between two heartbeats, for each peer. */
final class HeartbeatTransfers {
  /** Bounds a heartbeat. The peers with the shortest waits are reported as one, without a name. */
  private static final int MAX_NAMED_PEERS = 64;

  private record Peer(TransferKind kind, String host, String workerId) {
    Peer(TransferTotal total) {
      this(total.getKind(), total.getPeerHost(), total.getPeerWorkerId());
    }
  }

  private final Map<Peer, TransferTotal> increments = new HashMap<>();

  /** Adds the growth of one attempt's or copy's totals. */
  void addGrowth(List<TransferTotal> previous, List<TransferTotal> current) {
    Map<Peer, TransferTotal> previousByPeer = new HashMap<>();
    previous.forEach(total -> previousByPeer.put(new Peer(total), total));
    for (TransferTotal total : current) {
      TransferTotal earlier =
          previousByPeer.getOrDefault(new Peer(total), TransferTotal.getDefaultInstance());
      // Totals fall only if the attempt has started again in a new executor.
      if (!total.equals(earlier)
          && total.getByteCount() >= earlier.getByteCount()
          && total.getWaitNanos() >= earlier.getWaitNanos()) {
        addIncrement(
            total.toBuilder()
                .setByteCount(total.getByteCount() - earlier.getByteCount())
                .setWaitNanos(total.getWaitNanos() - earlier.getWaitNanos())
                .build());
      }
    }
  }

  /** Returns what has been added since the previous call. */
  List<TransferTotal> takeIncrements() {
    List<TransferTotal> sorted =
        increments.values().stream()
            .sorted(Comparator.comparingLong(TransferTotal::getWaitNanos).reversed())
            .toList();
    increments.clear();
    sorted.stream()
        .skip(MAX_NAMED_PEERS)
        .forEach(
            total -> addIncrement(total.toBuilder().clearPeerHost().clearPeerWorkerId().build()));
    List<TransferTotal> taken =
        Stream.concat(sorted.stream().limit(MAX_NAMED_PEERS), increments.values().stream())
            .toList();
    increments.clear();
    return taken;
  }

  private void addIncrement(TransferTotal increment) {
    increments.merge(
        new Peer(increment),
        increment,
        (sum, term) ->
            sum.toBuilder()
                .setByteCount(sum.getByteCount() + term.getByteCount())
                .setWaitNanos(sum.getWaitNanos() + term.getWaitNanos())
                .build());
  }
}
