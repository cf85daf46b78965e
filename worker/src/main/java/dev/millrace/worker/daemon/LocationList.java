package dev.millrace.worker.daemon;

import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The prefix of a job's location list that this worker has received, as the deltas that built it.
 */
final class LocationList {
  private final List<LocationDelta> deltas = new ArrayList<>();
  private int sourceCount;
  private int entryCount;

  /** Appends {@code delta}, or returns the request for the entries that are missing before it. */
  Optional<LocationRequest> appendDelta(LocationDelta delta) {
    if (delta.getFirstSourceIndex() > sourceCount || delta.getFirstEntryIndex() > entryCount) {
      return Optional.of(
          LocationRequest.newBuilder()
              .setJob(delta.getJob())
              .setFirstSourceIndex(sourceCount)
              .setFirstEntryIndex(entryCount)
              .build());
    }
    deltas.add(delta);
    sourceCount = Math.max(sourceCount, delta.getFirstSourceIndex() + delta.getSourcesCount());
    entryCount = Math.max(entryCount, delta.getFirstEntryIndex() + delta.getMapIndexesCount());
    return Optional.empty();
  }

  List<LocationDelta> getDeltas() {
    return deltas;
  }

  void clear() {
    deltas.clear();
    sourceCount = 0;
    entryCount = 0;
  }
}
