package dev.millrace.shuffle.client;

import dev.millrace.protocol.message.ShuffleSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One reducer's connection to one source. Times are in ticks of the fetcher's timer, which does not
 * advance while this process is paused.
 */
final class SourceState {
  /** What the source's latest request has shown, from best to worst. */
  enum Health {
    GOOD(0),
    LATE(2),
    FAILING(4);

    final int cost;

    Health(int cost) {
      this.cost = cost;
    }
  }

  final ShuffleSource source;

  /** Sources with a lower rank are requested first. */
  final long rank;

  /** This, unless it is one of the additional connections that fetch only large segments. */
  final SourceState primary;

  // Only those of the primary connection are used. Some of the files may since have other sources.
  final Deque<FileChoice> queuedFiles = new ArrayDeque<>();
  int queuedMapCount;
  Health health = Health.GOOD;

  /** The files of the request in flight, if there is one. */
  List<FileChoice> requestedFiles = List.of();

  boolean isQueued;
  boolean isStalled;
  boolean needsVerification;
  int failureCount;
  long retryTick;
  long nextReportTick;
  long observedBytes;
  int silentTicks;

  /** Of the running or latest request. */
  int longestSilenceTicks;

  SourceState(ShuffleSource source, long rank, @Nullable SourceState primary) {
    this.source = source;
    this.rank = rank;
    this.primary = primary == null ? this : primary;
  }

  /** Grows with each failure, so that a file's failing sources are tried in turn. */
  int getCost() {
    return health.cost + Health.FAILING.cost * failureCount;
  }
}
