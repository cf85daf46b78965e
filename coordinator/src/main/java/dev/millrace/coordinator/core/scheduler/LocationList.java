package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationRequest;
import dev.millrace.protocol.message.ShuffleSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A job's append-only list of map output locations, and its delivery to reducers' workers. */
final class LocationList {
  private static final int MAX_DELTA_ENTRIES = 50_000;
  private static final int MAX_DELTAS_PER_MILLI = 5;

  private record Entry(AttemptId attempt, int sourceIndex) {}

  /** Subscribers at the same position are sent the same message instance. */
  private record Position(int sourceCount, int entryCount) {}

  /** Participants that run a reducer which is still fetching. */
  final Set<Participant> subscribers = new LinkedHashSet<>();

  private final JobKey job;
  private final List<ShuffleSource> sources = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private boolean fetchEagerly;
  private boolean changed;
  private long lastBroadcastMillis;

  LocationList(JobKey job) {
    this.job = job;
  }

  void appendLocation(Attempt output) {
    Participant holder = output.participant;
    if (holder.sourceIndex < 0) {
      holder.sourceIndex = sources.size();
      sources.add(holder.worker.source);
    }
    entries.add(new Entry(output.id, holder.sourceIndex));
    changed = true;
  }

  void appendLoss(Attempt output) {
    entries.add(new Entry(output.id, -1));
    changed = true;
  }

  /** Tells reducers to stop deferring small fetches. */
  void enableEagerFetch() {
    changed |= !fetchEagerly;
    fetchEagerly = true;
  }

  /** Sends changes to all subscribers; unless {@code urgent}, at a bounded message rate. */
  void broadcastChanges(Outbox outbox, long nowMillis, boolean urgent) {
    if (changed
        && (urgent
            || nowMillis - lastBroadcastMillis >= subscribers.size() / MAX_DELTAS_PER_MILLI)) {
      changed = false;
      lastBroadcastMillis = nowMillis;
      Map<Position, LocationDelta> deltas = new HashMap<>();
      subscribers.forEach(subscriber -> sendChanges(outbox, subscriber, deltas));
    }
  }

  /** Brings one worker's copy up to date. */
  void sendChanges(Outbox outbox, Participant subscriber) {
    sendChanges(outbox, subscriber, new HashMap<>());
  }

  private void sendChanges(
      Outbox outbox, Participant subscriber, Map<Position, LocationDelta> deltas) {
    while (subscriber.sentEntryCount < entries.size()
        || subscriber.sentFetchEagerly != fetchEagerly) {
      LocationDelta delta =
          deltas.computeIfAbsent(
              new Position(subscriber.sentSourceCount, subscriber.sentEntryCount),
              this::buildDelta);
      outbox.sendMessage(
          subscriber.worker.connectionId, CoordinatorMessage.newBuilder().setLocationDelta(delta));
      subscriber.sentSourceCount = sources.size();
      subscriber.sentEntryCount += delta.getMapIndexesCount();
      subscriber.sentFetchEagerly = fetchEagerly;
    }
  }

  /** Sends the list again from the position at which a worker found a gap. */
  void answerRequest(Outbox outbox, Participant subscriber, LocationRequest request) {
    subscriber.sentSourceCount = Math.clamp(request.getFirstSourceIndex(), 0, sources.size());
    subscriber.sentEntryCount = Math.clamp(request.getFirstEntryIndex(), 0, entries.size());
    subscriber.sentFetchEagerly = false;
    sendChanges(outbox, subscriber);
  }

  private LocationDelta buildDelta(Position from) {
    LocationDelta.Builder delta =
        LocationDelta.newBuilder()
            .setJob(job)
            .setFirstSourceIndex(from.sourceCount())
            .addAllSources(sources.subList(from.sourceCount(), sources.size()))
            .setFirstEntryIndex(from.entryCount())
            .setFetchEagerly(fetchEagerly);
    for (Entry entry :
        entries.subList(
            from.entryCount(), Math.min(entries.size(), from.entryCount() + MAX_DELTA_ENTRIES))) {
      delta
          .addMapIndexes(entry.attempt().getTaskIndex())
          .addSourceIndexes(entry.sourceIndex())
          .addAttemptEpochs(entry.attempt().getEpoch())
          .addAttemptNumbers(entry.attempt().getNumber());
    }
    return delta.build();
  }
}
