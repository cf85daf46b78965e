package dev.millrace.coordinator.core.model;

import dev.millrace.protocol.ShuffleFiles;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationEntry;
import dev.millrace.protocol.message.LocationRequest;
import dev.millrace.protocol.message.ShuffleFileInfo;
import dev.millrace.protocol.message.ShuffleSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One job's location list, as a simulated worker has received it. */
public final class ModelLocations {
  /** The worker reads {@code file} from storage if that has a storage ID. */
  public record Location(ShuffleFileInfo file, String workerId) {
    public IntStream streamMaps() {
      return Arrays.stream(ShuffleFiles.listMaps(file));
    }
  }

  final List<ShuffleSource> sources = new ArrayList<>();
  final List<LocationEntry> entries = new ArrayList<>();
  private final Set<Integer> absentSources = new HashSet<>();
  private final Map<Integer, List<LocationEntry>> entriesByMap = new HashMap<>();

  /** Returns false, and changes nothing, if entries before {@code delta} are missing. */
  public boolean applyDelta(LocationDelta delta) {
    if (delta.getFirstSourceIndex() > sources.size()
        || delta.getFirstEntryIndex() > entries.size()) {
      return false;
    }
    delta.getSourcesList().stream()
        .skip(sources.size() - delta.getFirstSourceIndex())
        .forEach(sources::add);
    delta.getEntriesList().stream()
        .skip(entries.size() - delta.getFirstEntryIndex())
        .forEach(this::addEntry);
    return true;
  }

  public LocationRequest requestRemainder(JobKey job) {
    return LocationRequest.newBuilder()
        .setJob(job)
        .setFirstSourceIndex(sources.size())
        .setFirstEntryIndex(entries.size())
        .build();
  }

  /**
   * Lists the workers' files before storage, and merged files before single ones. Like {@code
   * FileChooser}, it puts a merged file first if that is the only file of one of its maps.
   */
  public List<Location> listLocations(int mapIndex, String ownWorkerId) {
    List<Location> locations = new ArrayList<>();
    for (LocationEntry entry : entriesByMap.getOrDefault(mapIndex, List.of())) {
      ShuffleFileInfo file = entry.getFile();
      for (int sourceIndex : entry.getSourceIndexesList()) {
        if (!absentSources.contains(sourceIndex)) {
          locations.add(
              new Location(
                  file.getStorageId() == 0 ? file : file.toBuilder().clearStorageId().build(),
                  sources.get(sourceIndex).getWorkerId()));
        }
      }
      if (file.getStorageId() != 0) {
        int readerIndex = Math.floorMod(file.getStorageId(), Math.max(1, sources.size()));
        if (readerIndex < sources.size() && !absentSources.contains(readerIndex)) {
          locations.add(new Location(file, sources.get(readerIndex).getWorkerId()));
        }
        locations.add(new Location(file, ownWorkerId));
      }
    }
    locations.sort(
        Comparator.<Location, Boolean>comparing(location -> !isOnlyFileOfSomeMap(location))
            .thenComparing(location -> location.file().getStorageId() != 0)
            .thenComparingInt(location -> -location.file().getMergedMapsCount()));
    return locations;
  }

  private boolean isOnlyFileOfSomeMap(Location location) {
    return location.file().getMergedMapsCount() > 0
        && location
            .streamMaps()
            .anyMatch(
                mapIndex ->
                    entriesByMap.getOrDefault(mapIndex, List.of()).stream()
                        .filter(entry -> !hasSameName(entry.getFile(), location.file()))
                        .noneMatch(
                            entry ->
                                entry.getFile().getStorageId() != 0
                                    || !absentSources.containsAll(entry.getSourceIndexesList())));
  }

  private static boolean hasSameName(ShuffleFileInfo first, ShuffleFileInfo second) {
    return first.getTaskIndex() == second.getTaskIndex()
        && first.getEpoch() == second.getEpoch()
        && first.getNumber() == second.getNumber();
  }

  boolean isListed(Location location) {
    for (LocationEntry entry :
        entriesByMap.getOrDefault(location.file().getTaskIndex(), List.of())) {
      if (hasSameName(entry.getFile(), location.file())) {
        return location.file().getStorageId() != 0
            ? location.file().getStorageId() == entry.getFile().getStorageId()
            : entry.getSourceIndexesList().stream()
                .anyMatch(
                    index ->
                        !absentSources.contains(index)
                            && sources.get(index).getWorkerId().equals(location.workerId()));
      }
    }
    return false;
  }

  void addEntry(LocationEntry entry) {
    entries.add(entry);
    if (entry.hasFile()) {
      ShuffleFileInfo file = entry.getFile();
      for (int mapIndex : ShuffleFiles.listMaps(file)) {
        entriesByMap.merge(
            mapIndex,
            List.of(entry),
            (earlier, added) ->
                Stream.concat(
                        earlier.stream().filter(other -> !hasSameName(other.getFile(), file)),
                        added.stream())
                    .toList());
      }
    } else if (!entry.hasIsSilent()) {
      absentSources.addAll(entry.getSourceIndexesList());
    }
  }
}
