package dev.millrace.worker.shuffle.client;

import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.message.MapAttemptList;
import dev.millrace.protocol.message.ShuffleSource;
import dev.millrace.protocol.message.Sibling;
import dev.millrace.worker.shuffle.ShuffleLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Decides which maps one reducer requests next, and from which source. Does no I/O. */
final class FetchPlan {
  /** While many maps are unfinished, a source is deferred until it holds about this much. */
  private static final long MIN_REQUEST_BYTES = 256 << 10;

  private static final long INITIAL_SEGMENT_BYTES = 64;

  private final LocationTable locations;
  private final FetchRequest requestTemplate;
  private final GatewayRouter router;
  private final List<SourceState> sourcesById = new ArrayList<>();
  private final List<SourceState> readySources = new ArrayList<>();
  private final boolean[] isFetched;
  private final boolean[] wasLocated;
  private final @Nullable SourceState[] requestedSources;
  private int appliedChangeCount;
  private long batchEndTick;
  private int fetchedCount;
  private long fetchedBytes;

  /** Creates a plan whose requests are copies of {@code requestTemplate} with maps added. */
  FetchPlan(LocationTable locations, FetchRequest requestTemplate, GatewayRouter router) {
    this.router = router;
    this.locations = locations;
    this.requestTemplate = requestTemplate;
    isFetched = new boolean[locations.getMapCount()];
    wasLocated = new boolean[locations.getMapCount()];
    requestedSources = new SourceState[locations.getMapCount()];
  }

  int getFetchedCount() {
    return fetchedCount;
  }

  long getMeanSegmentBytes() {
    return fetchedCount == 0 ? INITIAL_SEGMENT_BYTES : fetchedBytes / fetchedCount;
  }

  /** Queues newly located maps, and aborts each request that names a map which has moved. */
  void applyLocationChanges(long tick, int batchingTicks) {
    if (batchEndTick <= tick) {
      batchEndTick = tick + batchingTicks;
    }
    IntList changedMaps = locations.getChangedMaps();
    for (; appliedChangeCount < changedMaps.size(); appliedChangeCount++) {
      int mapIndex = changedMaps.get(appliedChangeCount);
      boolean hasMoved = wasLocated[mapIndex];
      wasLocated[mapIndex] = true;
      SourceState requested = requestedSources[mapIndex];
      if (requested == null) {
        SourceState source = queueMap(mapIndex);
        if (source != null) {
          // It has just finished a map, so it is worth another try.
          source.retryTick = hasMoved ? batchEndTick : 0;
        }
      } else if (requested.fetch != null && requested.id != locations.getSourceId(mapIndex)) {
        requested.fetch.abort();
      }
    }
  }

  void findReadySources(long tick) {
    for (SourceState source : sourcesById) {
      queueSourceIfReady(source, tick);
    }
  }

  /** Returns a random ready source, so that reducers do not all start with the same one. */
  @Nullable SourceState takeReadySource(long tick) {
    while (!readySources.isEmpty()) {
      int lastIndex = readySources.size() - 1;
      Collections.swap(readySources, ThreadLocalRandom.current().nextInt(lastIndex + 1), lastIndex);
      SourceState source = readySources.removeLast();
      source.isQueued = false;
      if (isReady(source, tick)) {
        return source;
      }
    }
    return null;
  }

  /** Returns a request for the maps that are still needed from {@code source}, or null if none. */
  @Nullable Fetch createFetch(SourceState source, long tick) {
    GatewayRouter.Route route =
        fetchedCount == 0 ? null : router.takeRoute(source, getMeanSegmentBytes(), tick);
    List<SourceState> members = route == null ? List.of(source) : route.members();
    ShuffleSource server = route == null ? source.source : route.gateway();
    FetchRequest.Builder request =
        requestTemplate.toBuilder()
            .setSourceWorkerId(server.getWorkerId())
            .setVerify(source.needsVerification);
    MapAttemptList.Builder maps = MapAttemptList.newBuilder();
    for (SourceState member : members) {
      int mapCount = takePendingMaps(member, maps);
      if (route != null) {
        request.addSiblings(
            Sibling.newBuilder()
                .setWorkerId(member.source.getWorkerId())
                .setPort(member.source.getPort())
                .setMapCount(mapCount));
      }
    }
    if (maps.getMapIndexesCount() == 0) {
      return null;
    }
    Fetch fetch =
        new Fetch(server, request, maps.build(), maps.getMapIndexesCount() * getMeanSegmentBytes());
    members.forEach(member -> member.fetch = fetch);
    source.fetchMembers = members;
    source.observedBytes = 0;
    source.silentTicks = 0;
    return fetch;
  }

  /** Moves the maps that are still needed from {@code source} to {@code maps}, and counts them. */
  private int takePendingMaps(SourceState source, MapAttemptList.Builder maps) {
    int[] mapIndexes =
        new int[Math.min(source.pendingMaps.size(), ShuffleLimits.MAX_MAPS_PER_REQUEST)];
    int count = 0;
    while (source.pendingMaps.size() > 0 && count < mapIndexes.length) {
      int mapIndex = source.pendingMaps.removeLast();
      if (!isFetched[mapIndex]
          && requestedSources[mapIndex] == null
          && locations.getSourceId(mapIndex) == source.id) {
        requestedSources[mapIndex] = source;
        mapIndexes[count++] = mapIndex;
      }
    }
    for (int i = count - 1; i >= 0; i--) {
      maps.addMapIndexes(mapIndexes[i])
          .addAttemptEpochs(locations.getAttemptEpoch(mapIndexes[i]))
          .addAttemptNumbers(locations.getAttemptNumber(mapIndexes[i]));
    }
    return count;
  }

  /** Records what {@code fetch} delivered, and queues its other maps at their current sources. */
  void finishFetch(SourceState source, Fetch fetch, boolean hasFailed, long tick) {
    source.fetchMembers.forEach(member -> member.fetch = null);
    MapAttemptList maps = fetch.getMaps();
    for (int i = 0; i < maps.getMapIndexesCount(); i++) {
      int mapIndex = maps.getMapIndexes(i);
      if (!fetch.isAccepted(i) && hasFailed) {
        Objects.requireNonNull(requestedSources[mapIndex]).needsDirectFetch = true;
      }
      requestedSources[mapIndex] = null;
      isFetched[mapIndex] = fetch.isAccepted(i);
      queueMap(mapIndex);
    }
    fetchedCount += fetch.getAcceptedCount();
    fetchedBytes += fetch.getReceivedBytes();
    if (fetch.getAcceptedCount() < maps.getMapIndexesCount()) {
      findReadySources(tick);
    } else {
      source.fetchMembers.forEach(member -> queueSourceIfReady(member, tick));
    }
  }

  /** Returns the source from which the map is now needed, if any. */
  private @Nullable SourceState queueMap(int mapIndex) {
    int sourceId = locations.getSourceId(mapIndex);
    if (isFetched[mapIndex] || sourceId == LocationTable.NO_SOURCE) {
      return null;
    }
    for (int id = sourcesById.size(); id <= sourceId; id++) {
      sourcesById.add(new SourceState(id, locations.getSource(id)));
      router.addSource(sourcesById.getLast());
    }
    SourceState source = sourcesById.get(sourceId);
    source.pendingMaps.add(mapIndex);
    return source;
  }

  private void queueSourceIfReady(SourceState source, long tick) {
    if (!source.isQueued && isReady(source, tick)) {
      source.isQueued = true;
      readySources.add(source);
    }
  }

  private boolean isReady(SourceState source, long tick) {
    return source.fetch == null
        && tick >= source.retryTick
        && (tick >= source.revisitTick || source.needsDirectFetch || locations.isComplete())
        && isWorthRequesting(source);
  }

  /** The first requests are never deferred, because they show how large segments are. */
  private boolean isWorthRequesting(SourceState source) {
    int mapCount = source.pendingMaps.size();
    return mapCount > 0
        && (locations.shouldFetchEagerly()
            || fetchedCount == 0
            || mapCount * getMeanSegmentBytes() >= MIN_REQUEST_BYTES);
  }
}
