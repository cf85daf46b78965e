package dev.millrace.worker.shuffle.client;

import dev.millrace.protocol.MapFingerprint;
import dev.millrace.protocol.message.ShuffleSource;
import dev.millrace.worker.shuffle.ShuffleLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one request to a gateway replaces the requests to several workers of one host. That
 * pays where a request costs more than its bytes: with many sources and small segments.
 */
final class GatewayRouter {
  private static final int MIN_MEMBER_COUNT = 3;
  private static final int MAX_SOURCES_PER_HOST = 64;

  /** While maps are unfinished, a host is visited at most this often, so late maps are batched. */
  private static final int REVISIT_TICKS = 3 * SilencePolicy.TICKS_PER_SECOND;

  /** A request to {@code gateway} for the pending maps of {@code members}. */
  record Route(ShuffleSource gateway, List<SourceState> members) {}

  private final LocationTable locations;
  private final int blockIndex;
  private final int minSourceCount;
  private final Map<String, List<SourceState>> sourcesByHost = new HashMap<>();
  private int sourceCount;

  GatewayRouter(LocationTable locations, int partition, int minSourceCount) {
    this.locations = locations;
    this.minSourceCount = minSourceCount;
    blockIndex = partition / ShuffleLimits.GATEWAY_BLOCK_PARTITIONS;
  }

  void addSource(SourceState source) {
    sourcesByHost.computeIfAbsent(source.source.getHost(), _ -> new ArrayList<>()).add(source);
    sourceCount++;
  }

  /** Returns a route that includes {@code source}, or null if it must be asked directly. */
  @Nullable Route takeRoute(SourceState source, long meanSegmentBytes, long tick) {
    List<SourceState> siblings = sourcesByHost.getOrDefault(source.source.getHost(), List.of());
    if (sourceCount < minSourceCount
        || siblings.size() > MAX_SOURCES_PER_HOST
        || !canUseGateway(source)) {
      return null;
    }
    List<SourceState> members = siblings.stream().filter(GatewayRouter::canUseGateway).toList();
    long mapCount = members.stream().mapToLong(member -> member.pendingMaps.size()).sum();
    long blockBytes = mapCount * meanSegmentBytes * ShuffleLimits.GATEWAY_BLOCK_PARTITIONS;
    if (members.size() < MIN_MEMBER_COUNT
        || mapCount > ShuffleLimits.MAX_MAPS_PER_REQUEST
        || blockBytes > ShuffleLimits.MAX_GATEWAY_BLOCK_BYTES * 2 / 3) {
      return null;
    }
    siblings.forEach(sibling -> sibling.revisitTick = tick + REVISIT_TICKS);
    return new Route(
        Collections.max(siblings, Comparator.comparingLong(this::rankGateway)).source, members);
  }

  private static boolean canUseGateway(SourceState source) {
    return source.fetch == null && source.pendingMaps.size() > 0 && !source.needsDirectFetch;
  }

  /** Rendezvous hashing: the reducers of a block agree even if they know different sources. */
  private long rankGateway(SourceState source) {
    return locations.hasOutputs(source.id)
        ? MapFingerprint.computeTerm(blockIndex, source.source.getWorkerId().hashCode())
        : Long.MIN_VALUE;
  }
}
