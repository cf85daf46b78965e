package dev.millrace.worker.core;

import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationHint;
import dev.millrace.protocol.message.LocationQuery;
import dev.millrace.protocol.message.WorkerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Extends location lists with deltas from the leader and from peers. */
final class LocationRelay {
  private final Shuffle shuffle;
  private final LeaderLink link;
  private final Runnable changeListener;

  /** The newest hint for each list that is being extended from a peer. */
  private final Map<LocationList, LocationHint> activeHints = new HashMap<>();

  /** Creates a relay that calls {@code changeListener} when a list has changed. */
  LocationRelay(Shuffle shuffle, LeaderLink link, Runnable changeListener) {
    this.shuffle = shuffle;
    this.link = link;
    this.changeListener = changeListener;
  }

  void applyDelta(LocalJob job, LocationDelta delta) {
    LocationList list = job.locations;
    list.addDelta(delta);
    if (list.hasGap() && !activeHints.containsKey(list)) {
      requestFromLeader(list);
    }
    changeListener.run();
  }

  void applyHint(LocalJob job, LocationHint hint) {
    LocationList list = job.locations;
    if (activeHints.put(list, hint) == null) {
      queryPeer(job, list, hint);
    }
  }

  private void queryPeer(LocalJob job, LocationList list, LocationHint hint) {
    LocationQuery query =
        LocationQuery.newBuilder()
            .setEpoch(list.getEpoch())
            .setRequest(list.createRequest())
            .setSourceCount(hint.getSourceCount())
            .setEntryCount(hint.getEntryCount())
            .build();
    shuffle.queryLocations(hint, query, delta -> handlePeerReply(job, list, hint, delta));
  }

  private void handlePeerReply(
      LocalJob job, LocationList list, LocationHint hint, LocationDelta delta) {
    LocationHint newest = Objects.requireNonNull(activeHints.get(list));
    list.addDelta(delta);
    list.addDelta(LocationDelta.newBuilder().setFetchEagerly(newest.getFetchEagerly()).build());
    changeListener.run();
    boolean succeeded = list.hasLength(hint.getSourceCount(), hint.getEntryCount());
    if (succeeded && !newest.equals(hint) && !job.isRemoved) {
      queryPeer(job, list, newest);
      return;
    }
    activeHints.remove(list);
    if ((!succeeded || list.hasGap()) && list.equals(job.locations)) {
      requestFromLeader(list);
    }
  }

  private void requestFromLeader(LocationList list) {
    link.send(WorkerMessage.newBuilder().setLocationRequest(list.createRequest()));
  }
}
