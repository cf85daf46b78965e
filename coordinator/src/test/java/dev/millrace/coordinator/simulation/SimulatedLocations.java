package dev.millrace.coordinator.simulation;

import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationRequest;
import dev.millrace.protocol.message.ShuffleSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A worker's copy of one job's location list. */
final class SimulatedLocations {
  record Location(AttemptId attempt, String workerId) {}

  private final List<ShuffleSource> sources = new ArrayList<>();
  private final Map<Integer, Location> locationsByMap = new HashMap<>();
  private int entryCount;

  /** Returns the current location of a map's output, or null. */
  Location findLocation(int mapIndex) {
    return locationsByMap.get(mapIndex);
  }

  /** Returns false, and changes nothing, if entries before {@code delta} are missing. */
  boolean applyDelta(LocationDelta delta) {
    if (delta.getFirstSourceIndex() > sources.size() || delta.getFirstEntryIndex() > entryCount) {
      return false;
    }
    delta.getSourcesList().stream()
        .skip(sources.size() - delta.getFirstSourceIndex())
        .forEach(sources::add);
    for (int index = entryCount - delta.getFirstEntryIndex();
        index < delta.getMapIndexesCount();
        index++, entryCount++) {
      int mapIndex = delta.getMapIndexes(index);
      if (delta.getSourceIndexes(index) < 0) {
        locationsByMap.remove(mapIndex);
      } else {
        AttemptId attempt =
            AttemptId.newBuilder()
                .setJob(delta.getJob())
                .setTaskIndex(mapIndex)
                .setEpoch(delta.getAttemptEpochs(index))
                .setNumber(delta.getAttemptNumbers(index))
                .build();
        locationsByMap.put(
            mapIndex,
            new Location(attempt, sources.get(delta.getSourceIndexes(index)).getWorkerId()));
      }
    }
    return true;
  }

  LocationRequest requestRemainder(JobKey job) {
    return LocationRequest.newBuilder()
        .setJob(job)
        .setFirstSourceIndex(sources.size())
        .setFirstEntryIndex(entryCount)
        .build();
  }
}
