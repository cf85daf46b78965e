package dev.millrace.shuffle.client;

import dev.millrace.format.record.TaskFailure;
import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.message.TransferTotal;
import dev.millrace.shuffle.segment.CorruptSegmentException;
import dev.millrace.shuffle.segment.PartitionRange;
import dev.millrace.shuffle.segment.SegmentSink;
import dev.millrace.shuffle.transport.ShuffleKeys;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Delivers every map's segments of a range of partitions to a sink. It hedges a late request at the
 * other replicas of its files, and retries and reports a failing source that has the only one.
 */
public final class PartitionFetcher implements AutoCloseable {
  private static final int TICKS_PER_SECOND = SilencePolicy.TICKS_PER_SECOND;

  /** The source reports missing outputs itself, so the reducer does only if that has no effect. */
  private static final int MAX_UNREPORTED_MISSES = 3;

  /**
   * Enough to keep all disks busy while the requests of neighboring ranges wait for the same reads.
   */
  private static final int CONCURRENCY = 32;

  /** Slow requests do not count toward it. More of them suggest that this reducer is the cause. */
  private static final int MAX_SLOW_REQUESTS = 12;

  /** The limit that includes stalled requests, which do not count toward the others. */
  private static final int MAX_CONCURRENCY = 128;

  /** Lets the workers that return after a failover list their single outputs. */
  private static final int MAX_INSEPARABLE_TICKS = 2 * TICKS_PER_SECOND;

  /** Receives failures, on any thread. */
  public interface Listener {
    /** Called at most once a second for each source. */
    void onSourceFailure(String sourceWorkerId, String message);

    /** The fetch cannot continue, for a reason that is no source's fault. */
    void onSinkFailure(Throwable failure);
  }

  private final LocationTable locations;
  private final ConnectionPool pool;
  private final ShuffleKeys keys;
  private final SegmentSink sink;
  private final Listener listener;
  private final FetchPlan plan;
  private final SilencePolicy silencePolicy = new SilencePolicy();
  private final Thread timer = Thread.ofVirtual().unstarted(this::runTimer);
  private final Map<SourceState, Fetch> fetches = new LinkedHashMap<>();
  private final Set<SourceState> requestedSources = new HashSet<>();
  private final TransferLedger transfers = new TransferLedger();
  private PartitionRange range;
  private int stalledCount;
  private int slowCount;
  private int inseparableTicks;
  private long tick;
  private boolean closed;

  public PartitionFetcher(
      PartitionRange range,
      LocationTable locations,
      ConnectionPool pool,
      ShuffleKeys keys,
      SegmentSink sink,
      Listener listener) {
    this.locations = locations;
    this.pool = pool;
    this.keys = keys;
    this.sink = sink;
    this.listener = listener;
    this.range = range;
    plan = new FetchPlan(locations, range.first());
  }

  /** Limits later requests to {@code remaining}, because the sink needs no other partition. */
  public void narrowRange(PartitionRange remaining) {
    synchronized (locations) {
      range = remaining;
    }
  }

  /** Starts fetching in the background. A location table serves one fetcher at a time. */
  public void start() {
    synchronized (locations) {
      if (closed) {
        return;
      }
      locations.setChangeListener(this::applyLocationChanges);
      applyLocationChanges();
    }
    timer.start();
  }

  /** Returns the number of maps whose segments the sink has accepted. */
  public int getFetchedMapCount() {
    synchronized (locations) {
      return plan.getFetchedCount();
    }
  }

  /** Returns what each source has sent so far, unfinished requests included. */
  public List<TransferTotal> listTransfers() {
    synchronized (locations) {
      TransferLedger current = transfers.copy();
      fetches.forEach(
          (source, fetch) ->
              current.addRequest(source.source, fetch.getReceivedBytes(), fetch.getWaitNanos()));
      return current.listTotals();
    }
  }

  /** Aborts the requests that are incomplete. */
  @Override
  public void close() {
    synchronized (locations) {
      if (closed) {
        return;
      }
      closed = true;
      locations.setChangeListener(null);
      fetches.values().forEach(Fetch::abort);
    }
    timer.interrupt();
  }

  private void applyLocationChanges() {
    plan.applyLocationChanges(tick, silencePolicy.getBatchingTicks());
    plan.findReadySources(tick);
    startFetches();
  }

  private void startFetches() {
    int concurrency = CONCURRENCY + stalledCount + Math.min(slowCount, MAX_SLOW_REQUESTS);
    while (!closed && fetches.size() < Math.min(concurrency, MAX_CONCURRENCY)) {
      SourceState source = plan.takeReadySource(tick);
      if (source == null) {
        return;
      }
      if (plan.tryStartRequest(source, tick)) {
        startFetch(source);
      }
    }
  }

  private void startFetch(SourceState source) {
    FetchRequest.Builder request =
        FetchRequest.newBuilder()
            .setFirstPartition(range.first())
            .setPartitionCount(range.count())
            .setEncrypted(keys.isEncrypted())
            .setSourceWorkerId(source.source.getWorkerId())
            .setVerify(source.needsVerification);
    var fetch =
        new Fetch(
            source.source,
            request,
            source.requestedFiles,
            this::acceptFile,
            plan.getMeanSegmentBytes(),
            plan.hasFewSources() ? FetchPlan.LARGE_SEGMENT_BYTES : Long.MAX_VALUE);
    source.observedBytes = 0;
    source.silentTicks = 0;
    source.longestSilenceTicks = 0;
    requestedSources.add(source);
    fetches.put(source, fetch);
    // Virtual threads share two processors.
    Thread.Builder thread =
        plan.isFetchingInParallel() ? Thread.ofPlatform().daemon() : Thread.ofVirtual();
    thread.start(() -> runFetch(source, fetch));
  }

  private void acceptFile(FileChoice choice, long byteCount) {
    synchronized (locations) {
      plan.acceptFile(choice, byteCount);
      if (plan.getFetchedCount() == locations.getMapCount()) {
        abortObsoleteRequests();
      }
    }
  }

  private void abortObsoleteRequests() {
    fetches.forEach(
        (source, fetch) -> {
          if (plan.isRequestObsolete(source) && fetch.hasUndeliveredFile()) {
            fetch.abort();
          }
        });
  }

  private void runFetch(SourceState source, Fetch fetch) {
    IOException failure = null;
    try {
      fetch.run(pool, keys, sink);
    } catch (IOException e) {
      failure = e;
    } catch (RuntimeException | Error e) {
      listener.onSinkFailure(e);
      return;
    }
    synchronized (locations) {
      fetches.remove(source);
      transfers.addRequest(source.source, fetch.getReceivedBytes(), fetch.getWaitNanos());

      if (source.isStalled) {
        source.isStalled = false;
        stalledCount--;
      }
      if (failure == null) {
        silencePolicy.recordLatency(fetch.getLatencyMillis());
        source.failureCount = 0;
        source.needsVerification = false;
      } else if (fetch.hasDeliveredFile()) {
        source.failureCount = 0; // It made progress, so only a retry that makes none is reported.
      } else if (!fetch.isAborted()) {
        recordFailure(source, failure);
      }
      plan.finishRequest(source, failure == null, tick);
      startFetches();
    }
  }

  private void recordFailure(SourceState source, IOException failure) {
    if (failure instanceof CorruptSegmentException && !source.needsVerification) {
      source.needsVerification = true; // The immediate retry makes the source check its files.
      return;
    }
    source.failureCount++;
    // The coordinator forgets reports that are not repeated, so those retries take at most 1 s.
    boolean awaitsSource =
        failure instanceof MissingOutputException && source.failureCount <= MAX_UNREPORTED_MISSES;
    source.retryTick =
        tick
            + Math.min(source.failureCount, TICKS_PER_SECOND)
                * (awaitsSource ? TICKS_PER_SECOND : 1L);
    if (!awaitsSource) {
      reportSource(source, failure.toString());
    }
  }

  private void reportSource(SourceState source, String message) {
    plan.degradeSource(source, SourceState.Health.FAILING);
    if (tick >= source.nextReportTick) {
      source.nextReportTick = tick + TICKS_PER_SECOND;
      listener.onSourceFailure(source.source.getWorkerId(), message);
    }
  }

  private void runTimer() {
    try {
      while (true) {
        Thread.sleep(1000 / TICKS_PER_SECOND);
        synchronized (locations) {
          if (closed || plan.getFetchedCount() == locations.getMapCount()) {
            return;
          }
          tick++;
          stalledCount = 0;
          slowCount = 0;
          fetches.forEach(this::measureSilence);
          silencePolicy.recordSilences(
              requestedSources.stream().mapToInt(this::getBusySilenceTicks).toArray());
          fetches.forEach(this::handleSilence);
          abortObsoleteRequests();
          plan.findReadySources(tick);
          startFetches();
          inseparableTicks = plan.hasInseparableMap() ? inseparableTicks + 1 : 0;
          if (inseparableTicks == MAX_INSEPARABLE_TICKS) {
            listener.onSinkFailure(
                new TaskFailure(
                    TaskFailure.Kind.GROUP_ABORTED,
                    "The fetch starts again: only a merged file is left of some maps, and this"
                        + " reducer already has others of that file's maps"));
          }
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt(); // The fetcher was closed.
    }
  }

  private void measureSilence(SourceState source, Fetch fetch) {
    long receivedBytes = fetch.getReceivedBytes();
    boolean isSilent = receivedBytes == source.observedBytes && fetch.isWaitingForSource();
    source.observedBytes = receivedBytes;
    source.silentTicks = isSilent ? source.silentTicks + 1 : 0;
    source.longestSilenceTicks = Math.max(source.longestSilenceTicks, source.silentTicks);
    source.isStalled = source.silentTicks >= silencePolicy.getStallTicks();
    if (source.isStalled) {
      stalledCount++;
    } else if (transfers.isSlow(receivedBytes, fetch.getWaitNanos())
        || fetch.isSourceWaitOverdue()) {
      slowCount++;
    } else {
      return;
    }
    plan.degradeSource(source, SourceState.Health.LATE);
  }

  /** A silence before the first byte is no sign of load, because this reducer may be cut off. */
  private int getBusySilenceTicks(SourceState source) {
    Fetch fetch = fetches.get(source);
    boolean hasAnswered = fetch == null ? source.failureCount == 0 : fetch.getReceivedBytes() > 0;
    return hasAnswered ? source.longestSilenceTicks : 0;
  }

  private void handleSilence(SourceState source, Fetch fetch) {

    if (source.silentTicks >= silencePolicy.getReportTicks()
        || (source.isStalled && source.nextReportTick > 0 && source.failureCount > 0)) {
      reportSource(
          source, "no bytes arrived for " + 1000L * source.silentTicks / TICKS_PER_SECOND + " ms");
    }
    if (source.silentTicks >= silencePolicy.getReconnectTicks(stalledCount, source.failureCount)) {
      source.failureCount++;
      fetch.abort();
    }
  }
}
