package dev.millrace.coordinator.core.shuffle;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationEntry;
import dev.millrace.protocol.message.LocationHint;
import dev.millrace.protocol.message.LocationRequest;
import dev.millrace.protocol.message.ShuffleSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A job's append-only list of shuffle file locations, and its delivery to reducers' workers.
 *
 * <p>Short deltas go to every subscriber directly. Long ones go only to the roots of a tree of
 * subscribers, and every other subscriber gets a hint to fetch them from its parent.
 */
final class LocationLog {
  private static final int MAX_DELTA_ENTRIES = 8_192;
  private static final int MAX_MESSAGES_PER_MILLI = 5;
  private static final int FAN_OUT = 16;

  // A delta is short if it has few entries, or if all reducers together get few.
  private static final int SHORT_DELTA_ENTRIES = 64;
  private static final int SHORT_DELTA_TOTAL_ENTRIES = 250_000;

  /** A worker's position in the tree, and how much of the list it has been sent. */
  private static final class Subscriber {
    private final Worker worker;
    private int fetchingReducerCount;
    private int subscriberIndex;
    private int sentSourceCount;
    private int sentEntryCount;
    private boolean sentFetchEagerly;

    private Subscriber(Worker worker) {
      this.worker = worker;
    }
  }

  /** Subscribers at the same position are sent the same message instance. */
  private record Position(int sourceCount, int entryCount) {}

  /** Workers that run a reducer which is still fetching, in the tree's breadth-first order. */
  private final List<Subscriber> subscribers = new ArrayList<>();

  /** Also holds former subscribers, which keep their lists. */
  private final Map<Worker, Subscriber> subscribersByWorker = new HashMap<>();

  private final Map<Worker, Integer> sourceIndexes = new LinkedHashMap<>();
  private final Set<Worker> silentSources = new LinkedHashSet<>();
  private final JobKey job;
  private final int maxDirectEntries;
  private final List<ShuffleSource> sources = new ArrayList<>();
  private final List<LocationEntry> entries = new ArrayList<>();
  private final Map<Position, LocationDelta> cachedDeltas = new HashMap<>();

  /**
   * The list's prefix in full deltas, built as it grows, so that no subscriber pays for all of it.
   */
  private final Map<Position, LocationDelta> prefixDeltas = new HashMap<>();

  private Position prefixEnd = new Position(0, 0);
  private boolean fetchEagerly;
  private boolean hasChanged;
  private long lastBroadcastMillis;

  LocationLog(JobKey job, int reducerCount) {
    this.job = job;
    maxDirectEntries =
        Math.max(SHORT_DELTA_ENTRIES, SHORT_DELTA_TOTAL_ENTRIES / Math.max(1, reducerCount));
  }

  int getSubscriberCount() {
    return subscribers.size();
  }

  /** Counts a reducer. A new subscriber is sent the list at least as far as its parent was. */
  void onFetchingChanged(Worker worker, boolean isFetching) {
    Subscriber subscriber = getSubscriber(worker);
    subscriber.fetchingReducerCount += isFetching ? 1 : -1;
    if (isFetching && subscriber.fetchingReducerCount == 1) {
      subscriber.subscriberIndex = subscribers.size();
      subscribers.add(subscriber);
      sendChanges(subscriber);
    } else if (subscriber.fetchingReducerCount == 0) {
      subscribers.getLast().subscriberIndex = subscriber.subscriberIndex;
      subscribers.set(subscriber.subscriberIndex, subscribers.getLast());
      subscribers.removeLast();
    }
  }

  /** Any source serves replicas in storage, so each of the job's workers is one. */
  void addSource(Worker worker) {
    sourceIndexes.put(worker, sources.size());
    sources.add(worker.getSource());
    cachedDeltas.clear();
    hasChanged = true;
  }

  void removeSource(Worker worker) {
    appendEntry(createSourceEntry(worker));
    sourceIndexes.remove(worker);
    silentSources.remove(worker);
  }

  /** Returns the sources that are not listed as silent. */
  List<Worker> listResponsiveSources() {
    return sourceIndexes.keySet().stream()
        .filter(worker -> !silentSources.contains(worker))
        .toList();
  }

  /** Lists the sources in {@code silentWorkers} as silent, and returns whether any is newly so. */
  boolean updateSilentSources(List<Worker> silentWorkers) {
    for (Worker worker : List.copyOf(silentSources)) {
      if (!worker.isSilent()) {
        silentSources.remove(worker);
        appendEntry(createSourceEntry(worker).setIsSilent(false));
      }
    }
    int previousCount = silentSources.size();
    for (Worker worker : silentWorkers) {
      if (sourceIndexes.containsKey(worker) && silentSources.add(worker)) {
        appendEntry(createSourceEntry(worker).setIsSilent(true));
      }
    }
    return silentSources.size() > previousCount;
  }

  void appendFile(TrackedFile file) {
    LocationEntry.Builder entry =
        LocationEntry.newBuilder().setFile(file.info.toBuilder().clearFingerprint());
    file.workers.forEach(
        worker -> entry.addSourceIndexes(requireNonNull(sourceIndexes.get(worker))));
    appendEntry(entry);
  }

  /** Tells reducers to stop deferring small fetches. */
  void enableEagerFetch() {
    if (!fetchEagerly) {
      fetchEagerly = true;
      markChanged();
    }
  }

  /** Sends changes to all subscribers; unless {@code isUrgent}, at a bounded message rate. */
  void broadcastChanges(long nowMillis, boolean isUrgent) {
    if (hasChanged
        && (isUrgent
            || nowMillis - lastBroadcastMillis >= subscribers.size() / MAX_MESSAGES_PER_MILLI)) {
      hasChanged = false;
      lastBroadcastMillis = nowMillis;
      subscribers.forEach(this::sendChanges);
    }
  }

  /** Sends the list directly, from the position at which a worker found a gap. */
  void answerRequest(Worker worker, LocationRequest request) {
    Subscriber subscriber = getSubscriber(worker);
    subscriber.sentSourceCount = Math.clamp(request.getFirstSourceIndex(), 0, sources.size());
    subscriber.sentEntryCount = Math.clamp(request.getFirstEntryIndex(), 0, entries.size());
    subscriber.sentFetchEagerly = false;
    sendDeltas(subscriber);
  }

  private Subscriber getSubscriber(Worker worker) {
    return subscribersByWorker.computeIfAbsent(worker, Subscriber::new);
  }

  private LocationEntry.Builder createSourceEntry(Worker worker) {
    return LocationEntry.newBuilder().addSourceIndexes(requireNonNull(sourceIndexes.get(worker)));
  }

  private void appendEntry(LocationEntry.Builder entry) {
    entries.add(entry.build());
    markChanged();
  }

  private void markChanged() {
    hasChanged = true;
    cachedDeltas.clear();
    if (entries.size() - prefixEnd.entryCount() == MAX_DELTA_ENTRIES) {
      LocationDelta delta = buildDelta(prefixEnd);
      var _ = delta.getSerializedSize(); // Memoized now, instead of when all are sent at once.
      prefixDeltas.put(prefixEnd, delta);
      prefixEnd = new Position(sources.size(), entries.size());
    }
  }

  private void sendChanges(Subscriber subscriber) {
    Subscriber parent = findParent(subscriber);
    if (parent == null || entries.size() - subscriber.sentEntryCount <= maxDirectEntries) {
      sendDeltas(subscriber);
    } else if (parent.sentEntryCount > subscriber.sentEntryCount) {
      // What the parent lacks too is a pending change, which the next broadcast delivers.
      subscriber.sentSourceCount = parent.sentSourceCount;
      subscriber.sentEntryCount = parent.sentEntryCount;
      subscriber.sentFetchEagerly = parent.sentFetchEagerly;
      subscriber.worker.sendMessage(
          CoordinatorMessage.newBuilder()
              .setLocationHint(
                  LocationHint.newBuilder()
                      .setJob(job)
                      .setSourceCount(parent.sentSourceCount)
                      .setEntryCount(parent.sentEntryCount)
                      .setFetchEagerly(parent.sentFetchEagerly)
                      .setPeer(parent.worker.getSource())));
    }
  }

  /** Returns the subscriber's nearest healthy ancestor, or null if that is the coordinator. */
  private @Nullable Subscriber findParent(Subscriber subscriber) {
    for (int index = subscriber.subscriberIndex / FAN_OUT - 1;
        index >= 0;
        index = index / FAN_OUT - 1) {
      if (subscribers.get(index).worker.isHealthy()) {
        return subscribers.get(index);
      }
    }
    return null;
  }

  private void sendDeltas(Subscriber subscriber) {
    while (subscriber.sentEntryCount < entries.size()
        || subscriber.sentSourceCount < sources.size()
        || subscriber.sentFetchEagerly != fetchEagerly) {
      Position position = new Position(subscriber.sentSourceCount, subscriber.sentEntryCount);
      LocationDelta delta = prefixDeltas.get(position);
      if (delta == null) {
        delta = cachedDeltas.computeIfAbsent(position, this::buildDelta);
      }
      subscriber.worker.sendMessage(CoordinatorMessage.newBuilder().setLocationDelta(delta));
      subscriber.sentSourceCount += delta.getSourcesCount();
      subscriber.sentEntryCount += delta.getEntriesCount();
      subscriber.sentFetchEagerly = delta.getFetchEagerly();
    }
  }

  private LocationDelta buildDelta(Position from) {
    int endIndex = Math.min(entries.size(), from.entryCount() + MAX_DELTA_ENTRIES);
    return LocationDelta.newBuilder()
        .setJob(job)
        .setFirstSourceIndex(from.sourceCount())
        .addAllSources(sources.subList(from.sourceCount(), sources.size()))
        .setFirstEntryIndex(from.entryCount())
        .addAllEntries(entries.subList(from.entryCount(), endIndex))
        .setFetchEagerly(fetchEagerly)
        .build();
  }
}
