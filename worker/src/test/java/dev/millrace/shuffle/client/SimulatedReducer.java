package dev.millrace.shuffle.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.ShuffleFileInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * The real location table and fetch plan of one partition group, with requests that advance in
 * steps. Its sink treats every merged file as folded: it takes all of the file's maps, or none.
 */
final class SimulatedReducer {
  /** What the seeds must reach for the invariants to mean anything. */
  enum Situation {
    MERGED_FILE,
    FILE_FROM_STORAGE,
    MISSING_FILE,
    HEDGED_REQUEST_LOST,
    MEMBER_FETCHED_SINGLY,
    RESTART
  }

  /** What a worker answers. */
  interface Sources {
    boolean isSilent(int sourceIndex);

    boolean isAlive(int sourceIndex);

    boolean canServe(int sourceIndex, ShuffleFileInfo file);
  }

  private static final class Request {
    final SourceState source;
    final Deque<FileChoice> remainingFiles;
    boolean hasFailed;

    Request(SourceState source) {
      this.source = source;
      remainingFiles = new ArrayDeque<>(source.requestedFiles);
    }
  }

  private final LocationTable locations;
  private final Sources sources;
  private final Set<Situation> situations;
  private final Random random;
  private final List<Request> requests = new ArrayList<>();
  private final BitSet consumedMaps = new BitSet();
  private final long segmentBytes;
  private FetchPlan plan;
  private int appliedDeltaCount;

  SimulatedReducer(int mapCount, Sources sources, Set<Situation> situations, Random random) {
    this.sources = sources;
    this.situations = situations;
    this.random = random;
    segmentBytes = random.nextInt(5) == 0 ? FetchPlan.LARGE_SEGMENT_BYTES : 1000;
    locations = new LocationTable(mapCount);
    plan = new FetchPlan(locations, random.nextInt(512));
  }

  boolean hasAllMaps() {
    return consumedMaps.cardinality() == locations.getMapCount();
  }

  /** Learns some of the locations, possibly from the start of the list, as after a failover. */
  void applyDeltas(List<LocationDelta> deltas, boolean resetsList) {
    if (resetsList) {
      locations.resetList();
      appliedDeltaCount = 0;
    }
    for (int end = random.nextInt(appliedDeltaCount, deltas.size() + 1);
        appliedDeltaCount < end; ) {
      locations.applyDelta(deltas.get(appliedDeltaCount++));
    }
    plan.applyLocationChanges(0, 0);
    plan.findReadySources(0);
    if (appliedDeltaCount == deltas.size() && plan.hasInseparableMap()) {
      situations.add(Situation.RESTART);
      requests.clear();
      consumedMaps.clear();
      plan = new FetchPlan(locations, random.nextInt(512));
    }
  }

  void startRequest() {
    SourceState source = plan.takeReadySource(0);
    if (source != null && plan.tryStartRequest(source, 0)) {
      requests.add(new Request(source));
    }
  }

  /** Advances a random request by one part. A silent source never ends one. */
  void advanceRequest(boolean mayFail) {
    if (requests.isEmpty()) {
      return;
    }
    Request request = requests.get(random.nextInt(requests.size()));
    int sourceIndex = request.source.source.getPort();
    if (request.remainingFiles.isEmpty()) {
      finishRequest(request, !request.hasFailed);
    } else if (plan.isRequestObsolete(request.source) && random.nextBoolean()) {
      finishRequest(request, false);
    } else if (sources.isSilent(sourceIndex)) {
      plan.degradeSource(
          request.source,
          random.nextBoolean() ? SourceState.Health.LATE : SourceState.Health.FAILING);
    } else if (!sources.isAlive(sourceIndex) || (mayFail && random.nextInt(30) == 0)) {
      request.source.failureCount++;
      finishRequest(request, false);
    } else if (mayFail && random.nextInt(10) == 0) {
      plan.degradeSource(request.source, SourceState.Health.LATE);
    } else {
      receivePart(request, sourceIndex, request.remainingFiles.remove());
    }
  }

  private void receivePart(Request request, int sourceIndex, FileChoice choice) {
    int[] mapIndexes = choice.file.mapIndexes;
    if (!sources.canServe(sourceIndex, choice.describeFile())) {
      situations.add(Situation.MISSING_FILE);
      request.hasFailed = true;
    } else if (Arrays.stream(mapIndexes).anyMatch(consumedMaps::get)) {
      situations.add(Situation.HEDGED_REQUEST_LOST);
    } else {
      Arrays.stream(mapIndexes).forEach(consumedMaps::set);
      plan.acceptFile(choice, segmentBytes * mapIndexes.length);
      assertThat(plan.getFetchedCount()).as("counted maps").isEqualTo(consumedMaps.cardinality());
      if (mapIndexes.length > 1) {
        situations.add(choice.storageId == 0 ? Situation.MERGED_FILE : Situation.FILE_FROM_STORAGE);
      } else if (locations.getFiles(mapIndexes[0]).stream()
          .anyMatch(file -> file.mapIndexes.length > 1)) {
        situations.add(Situation.MEMBER_FETCHED_SINGLY);
      }
    }
  }

  private void finishRequest(Request request, boolean hasSucceeded) {
    requests.remove(request);
    if (hasSucceeded) {
      request.source.failureCount = 0;
    }
    plan.finishRequest(request.source, hasSucceeded, 0);
  }
}
