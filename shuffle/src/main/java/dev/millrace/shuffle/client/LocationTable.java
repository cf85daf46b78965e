package dev.millrace.shuffle.client;

import dev.millrace.protocol.ShuffleFiles;
import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationEntry;
import dev.millrace.protocol.message.ShuffleFileInfo;
import dev.millrace.protocol.message.ShuffleSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where each of a job's shuffle files is: the result of applying the coordinator's location list.
 * Its monitor guards it, and also the {@link PartitionFetcher} that reads it.
 */
public final class LocationTable {
  /** One registration of a worker. Those at one address have the same {@code id}. */
  static final class ListedSource {
    final int id;
    boolean hasLeft;
    boolean isSilent;

    private ListedSource(int id) {
      this.id = id;
    }
  }

  /** A shuffle file and its latest locations. */
  static final class ListedFile {
    final int[] mapIndexes;
    ShuffleFileInfo info;
    List<ListedSource> sources = List.of();

    private ListedFile(ShuffleFileInfo info) {
      this.info = info;
      mapIndexes = ShuffleFiles.listMaps(info);
    }
  }

  // A source keeps its ID when the list is reset, so that requests in flight remain valid.
  private final List<ShuffleSource> sourcesById = new ArrayList<>();
  private final Map<ShuffleSource, Integer> idsBySource = new HashMap<>();
  private final List<ListedSource> listedSources = new ArrayList<>();
  private final List<List<ListedFile>> filesByMap;
  private final List<ListedFile> changedFiles = new ArrayList<>();
  private final List<ListedSource> changedSources = new ArrayList<>();
  private int listedEntryCount;
  private int listedMapCount;
  private boolean fetchEagerly;
  private @Nullable Runnable changeListener;

  public LocationTable(int mapCount) {
    filesByMap = new ArrayList<>(Collections.nCopies(mapCount, List.of()));
  }

  /** Applies the new part of {@code delta}, which may overlap the list but leaves no gap. */
  public synchronized void applyDelta(LocationDelta delta) {
    for (int i = listedSources.size() - delta.getFirstSourceIndex();
        i < delta.getSourcesCount();
        i++) {
      listedSources.add(
          new ListedSource(idsBySource.computeIfAbsent(delta.getSources(i), this::assignSourceId)));
    }
    for (int i = listedEntryCount - delta.getFirstEntryIndex(); i < delta.getEntriesCount(); i++) {
      applyEntry(delta.getEntries(i));
      listedEntryCount++;
    }
    fetchEagerly |= delta.getFetchEagerly() || listedMapCount == getMapCount();
    if (changeListener != null) {
      changeListener.run();
    }
  }

  /** Forgets every location, because a new connection to a coordinator starts a new list. */
  public synchronized void resetList() {
    listedSources.forEach(source -> source.hasLeft = true);
    changedSources.addAll(listedSources);
    listedSources.clear();
    changedFiles.forEach(file -> file.info = file.info.toBuilder().clearStorageId().build());
    listedEntryCount = 0;
  }

  void setChangeListener(@Nullable Runnable listener) {
    changeListener = listener;
  }

  int getMapCount() {
    return filesByMap.size();
  }

  boolean shouldFetchEagerly() {
    return fetchEagerly;
  }

  /** Returns the file of every entry ever applied, in order. */
  List<ListedFile> getChangedFiles() {
    return changedFiles;
  }

  /** Returns every file that has ever been listed with the map, the oldest first. */
  List<ListedFile> getFiles(int mapIndex) {
    return filesByMap.get(mapIndex);
  }

  /** Returns the source of every departure and every change of silence, in order. */
  List<ListedSource> getChangedSources() {
    return changedSources;
  }

  List<ListedSource> getListedSources() {
    return listedSources;
  }

  ShuffleSource getSource(int sourceId) {
    return sourcesById.get(sourceId);
  }

  private void applyEntry(LocationEntry entry) {
    List<ListedSource> sources = new ArrayList<>(entry.getSourceIndexesCount());
    for (int index = 0; index < entry.getSourceIndexesCount(); index++) {
      sources.add(listedSources.get(entry.getSourceIndexes(index)));
    }
    if (entry.hasFile()) {
      ListedFile file = addFileIfAbsent(entry.getFile());
      file.info = entry.getFile();
      file.sources = sources;
      changedFiles.add(file);
    } else {
      for (ListedSource source : sources) {
        source.hasLeft = !entry.hasIsSilent();
        source.isSilent = entry.getIsSilent();
      }
      changedSources.addAll(sources);
    }
  }

  private ListedFile addFileIfAbsent(ShuffleFileInfo info) {
    for (ListedFile file : getFiles(info.getTaskIndex())) {
      if (file.info.getTaskIndex() == info.getTaskIndex()
          && file.info.getEpoch() == info.getEpoch()
          && file.info.getNumber() == info.getNumber()) {
        return file;
      }
    }
    var file = new ListedFile(info);
    List<ListedFile> onlyFile = List.of(file);
    for (int mapIndex : file.mapIndexes) {
      List<ListedFile> earlier = getFiles(mapIndex);
      listedMapCount += earlier.isEmpty() ? 1 : 0;
      filesByMap.set(
          mapIndex,
          earlier.isEmpty() ? onlyFile : Stream.concat(earlier.stream(), Stream.of(file)).toList());
    }
    return file;
  }

  private int assignSourceId(ShuffleSource source) {
    sourcesById.add(source);
    return sourcesById.size() - 1;
  }
}
