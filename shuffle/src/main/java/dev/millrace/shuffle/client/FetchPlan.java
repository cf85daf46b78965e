package dev.millrace.shuffle.client;

import dev.millrace.protocol.MapFingerprint;
import dev.millrace.protocol.message.ShuffleSource;
import dev.millrace.shuffle.client.LocationTable.ListedFile;
import dev.millrace.shuffle.client.LocationTable.ListedSource;
import dev.millrace.shuffle.transport.ShuffleLimits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Decides which files one reducer requests next. Does no I/O. */
final class FetchPlan {
  /** While many maps are unfinished, a source is deferred until it holds about this much. */
  private static final long MIN_REQUEST_BYTES = 256 << 10;

  private static final long INITIAL_SEGMENT_BYTES = 64;

  /** Segments of this size are requested one by one, on several connections to each source. */
  static final long LARGE_SEGMENT_BYTES = 16 << 20;

  /** One processor receives less than a local source or a fast link delivers. */
  private static final int MIN_LARGE_SEGMENT_CONNECTIONS = 8;

  private final LocationTable locations;
  private final int orderSeed;
  private final List<SourceState> sourcesById = new ArrayList<>();
  private final Queue<SourceState> readySources =
      new PriorityQueue<>(Comparator.comparingLong(source -> source.rank));
  private final List<SourceState> additionalConnections = new ArrayList<>();
  private final FileChooser chooser;
  private int appliedChangeCount;
  private int appliedSourceCount;
  private long batchEndTick;
  private int fetchedCount;
  private long fetchedBytes;

  FetchPlan(LocationTable locations, int orderSeed) {
    this.locations = locations;
    this.orderSeed = orderSeed;
    chooser = new FileChooser(locations, this::getSource);
  }

  int getFetchedCount() {
    return fetchedCount;
  }

  long getMeanSegmentBytes() {
    return fetchedCount == 0 ? INITIAL_SEGMENT_BYTES : fetchedBytes / fetchedCount;
  }

  /** Returns whether requests should end after a large segment, to leave the rest to others. */
  boolean hasFewSources() {
    return sourcesById.size() < MIN_LARGE_SEGMENT_CONNECTIONS;
  }

  boolean isFetchingInParallel() {
    return hasFewSources() && getMeanSegmentBytes() >= LARGE_SEGMENT_BYTES;
  }

  /** See {@link FileChooser#hasInseparableMap}. */
  boolean hasInseparableMap() {
    return chooser.hasInseparableMap();
  }

  /** Queues the files that have new locations. */
  void applyLocationChanges(long tick, int batchingTicks) {
    if (batchEndTick <= tick) {
      batchEndTick = tick + batchingTicks;
    }
    for (; appliedSourceCount < locations.getChangedSources().size(); appliedSourceCount++) {
      ListedSource listed = locations.getChangedSources().get(appliedSourceCount);
      SourceState source = getSource(listed.id);
      if (listed.isSilent && !listed.hasLeft) {
        degradeSource(source, SourceState.Health.LATE);
      } else {
        reviewFiles(source);
      }
    }
    List<ListedFile> changedFiles = locations.getChangedFiles();
    for (; appliedChangeCount < changedFiles.size(); appliedChangeCount++) {
      ListedFile file = changedFiles.get(appliedChangeCount);
      chooser.reviewMaps(file);
      if (!file.sources.isEmpty() && !chooser.hasFetchedMember(file)) {
        // It has just written a file, so it is worth another try.
        boolean isRerun = locations.getFiles(file.mapIndexes[0]).size() > 1;
        getSource(file.sources.getLast().id).retryTick = isRerun ? batchEndTick : 0;
      }
    }
  }

  /** Queues the files of a late or failing source at better ones. Its requests continue. */
  void degradeSource(SourceState source, SourceState.Health health) {
    if (health.compareTo(source.primary.health) > 0) {
      source.primary.health = health;
      reviewFiles(source);
    }
  }

  /** Returns whether the request has only files that have arrived, or that need no storage now. */
  boolean isRequestObsolete(SourceState source) {
    return source.requestedFiles.stream()
        .allMatch(
            choice ->
                chooser.hasFetchedMember(choice.file)
                    || (choice.storageId != 0
                        && choice.source.health == SourceState.Health.GOOD
                        && !chooser.isCurrent(choice)));
  }

  void findReadySources(long tick) {
    chooser.reviewBlockedMaps();
    while (isFetchingInParallel()
        && sourcesById.size() + additionalConnections.size() < MIN_LARGE_SEGMENT_CONNECTIONS) {
      for (SourceState source : sourcesById) {
        additionalConnections.add(new SourceState(source.source, Long.MAX_VALUE, source));
      }
    }
    for (SourceState source : sourcesById) {
      queueSourceIfReady(source, tick);
    }
    for (SourceState source : additionalConnections) {
      queueSourceIfReady(source, tick);
    }
  }

  /** Returns the next ready source, in a pseudorandom order that differs between reducers. */
  @Nullable SourceState takeReadySource(long tick) {
    while (!readySources.isEmpty()) {
      SourceState source = readySources.remove();
      source.isQueued = false;
      if (isReady(source, tick)) {
        return source;
      }
    }
    return null;
  }

  /** Sets the {@code requestedFiles} of {@code source}, and returns false if none is needed. */
  boolean tryStartRequest(SourceState source, long tick) {
    int maxMapCount = isFetchingInParallel() ? 1 : ShuffleLimits.MAX_MAPS_PER_REQUEST;
    List<FileChoice> files = new ArrayList<>();
    List<FileChoice> outdatedFiles = new ArrayList<>();
    for (int mapCount = 0; mapCount < maxMapCount && !source.primary.queuedFiles.isEmpty(); ) {
      FileChoice choice = source.primary.queuedFiles.remove();
      source.primary.queuedMapCount -= choice.file.mapIndexes.length;
      choice.isRequested = chooser.isCurrent(choice);
      (choice.isRequested ? files : outdatedFiles).add(choice);
      mapCount += choice.isRequested ? choice.file.mapIndexes.length : 0;
    }
    source.requestedFiles = files;
    if (!outdatedFiles.isEmpty()) {
      outdatedFiles.forEach(chooser::discardChoice);
      findReadySources(tick);
    }
    return !files.isEmpty();
  }

  /** Records that the sink has accepted a file. */
  void acceptFile(FileChoice choice, long byteCount) {
    chooser.markFetched(choice.file);
    fetchedCount += choice.file.mapIndexes.length;
    fetchedBytes += byteCount;
  }

  /** Queues the maps that a request has not delivered at their best sources. */
  void finishRequest(SourceState source, boolean hasSucceeded, long tick) {
    List<FileChoice> files = source.requestedFiles;
    source.requestedFiles = List.of();
    if (hasSucceeded) {
      source.primary.health = SourceState.Health.GOOD;
    }
    files.forEach(choice -> choice.isRequested = false);
    files.forEach(chooser::discardChoice);
    if (!hasSucceeded) {
      reviewFiles(source);
    }
    if (!hasSucceeded || isFetchingInParallel()) {
      findReadySources(tick);
    } else {
      queueSourceIfReady(source, tick);
    }
  }

  private void reviewFiles(SourceState source) {
    source.requestedFiles.forEach(choice -> chooser.reviewMaps(choice.file));
    additionalConnections.stream()
        .filter(other -> other.primary.equals(source))
        .forEach(this::reviewFiles);
    List.copyOf(source.primary.queuedFiles).forEach(choice -> chooser.reviewMaps(choice.file));
  }

  private SourceState getSource(int sourceId) {
    for (int id = sourcesById.size(); id <= sourceId; id++) {
      ShuffleSource added = locations.getSource(id);
      long rank = MapFingerprint.computeTerm(orderSeed, added.getWorkerId().hashCode());
      sourcesById.add(new SourceState(added, rank, null));
    }
    return sourcesById.get(sourceId);
  }

  private void queueSourceIfReady(SourceState source, long tick) {
    if (!source.isQueued && isReady(source, tick)) {
      source.isQueued = true;
      readySources.add(source);
    }
  }

  private boolean isReady(SourceState source, long tick) {
    return source.requestedFiles.isEmpty()
        && (source.primary.equals(source) || isFetchingInParallel())
        && tick >= source.retryTick
        && isWorthRequesting(source);
  }

  /** The first requests are never deferred, because they show how large segments are. */
  private boolean isWorthRequesting(SourceState source) {
    int mapCount = source.primary.queuedMapCount;
    return mapCount > 0
        && (locations.shouldFetchEagerly()
            || fetchedCount == 0
            || mapCount * getMeanSegmentBytes() >= MIN_REQUEST_BYTES);
  }
}
