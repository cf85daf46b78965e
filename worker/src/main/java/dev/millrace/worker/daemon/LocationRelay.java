package dev.millrace.worker.daemon;

import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationHint;
import dev.millrace.protocol.message.LocationQuery;
import dev.millrace.protocol.message.LocationRequest;
import dev.millrace.protocol.message.RelayRequest;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.worker.shuffle.client.RelayClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Extends location lists with deltas from the leader and from peers, and serves them to peers. */
final class LocationRelay {
  private static final Logger LOG = LoggerFactory.getLogger(LocationRelay.class);
  private static final Duration SERVE_TIMEOUT = Duration.ofMillis(400);
  private static final Duration PEER_TIMEOUT = Duration.ofMillis(500);

  private final Object lock;
  private final CoordinatorLink link;
  private final Runnable changeListener;
  private final Executor requestThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("location-relay").factory());

  /** The newest hint for each list that a thread is extending from a peer. */
  private final Map<LocationList, LocationHint> activeHints = new HashMap<>();

  /** Creates a relay that calls {@code changeListener}, under the lock, when a list has changed. */
  LocationRelay(Object lock, CoordinatorLink link, Runnable changeListener) {
    this.lock = lock;
    this.link = link;
    this.changeListener = changeListener;
  }

  /** Answers a peer, without the lock. Returns empty if this worker lacks the entries. */
  static Optional<LocationDelta> answerQuery(LocationList list, LocationQuery query)
      throws InterruptedException {
    LocationRequest request = query.getRequest();
    if (request.getFirstSourceIndex() < 0
        || request.getFirstEntryIndex() < 0
        || query.getEpoch() != list.getEpoch()
        || !list.waitForLength(query.getSourceCount(), query.getEntryCount(), SERVE_TIMEOUT)) {
      return Optional.empty();
    }
    return Optional.of(
        list.createDelta(
            new LocationList.Position(
                request.getFirstSourceIndex(), request.getFirstEntryIndex(), false)));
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
      requestThreads.execute(() -> followHints(job, list, hint));
    }
  }

  private void followHints(LocalJob job, LocationList list, LocationHint firstHint) {
    for (LocationHint hint = firstHint; ; ) {
      boolean succeeded = extendFromPeer(job, list, hint);
      synchronized (lock) {
        LocationHint newest = Objects.requireNonNull(activeHints.get(list));
        list.addDelta(LocationDelta.newBuilder().setFetchEagerly(newest.getFetchEagerly()).build());
        changeListener.run();
        if (!succeeded || newest.equals(hint)) {
          activeHints.remove(list);
          if ((!succeeded || list.hasGap()) && list.equals(job.locations)) {
            requestFromLeader(list);
          }
          return;
        }
        hint = newest;
      }
    }
  }

  /** Returns whether the list now has the length that {@code hint} names. */
  private static boolean extendFromPeer(LocalJob job, LocationList list, LocationHint hint) {
    LocationQuery.Builder query =
        LocationQuery.newBuilder()
            .setEpoch(list.getEpoch())
            .setRequest(list.createRequest())
            .setSourceCount(hint.getSourceCount())
            .setEntryCount(hint.getEntryCount());
    try (RelayClient client =
        new RelayClient(hint.getPeer(), job.getKey(), job.keys, PEER_TIMEOUT)) {
      list.addDelta(
          client
              .sendRequest(RelayRequest.newBuilder().setLocations(query).build())
              .getLocationDelta());
    } catch (IOException e) {
      LOG.debug("Cannot get map locations from {}", hint.getPeer().getWorkerId(), e);
    }
    return list.hasLength(hint.getSourceCount(), hint.getEntryCount());
  }

  private void requestFromLeader(LocationList list) {
    link.send(WorkerMessage.newBuilder().setLocationRequest(list.createRequest()));
  }
}
