package dev.millrace.worker.shuffle.client;

import dev.millrace.protocol.message.ShuffleSource;

/**
 * One reducer's dealings with one source. Times are in ticks of the fetcher's timer, which does not
 * advance while this process is paused.
 */
final class SourceState {
  final int id;
  final ShuffleSource source;

  /** Sources with a lower rank are requested first. */
  final long rank;

  /** Maps that were located here. Some may since have been fetched or moved. */
  final IntList pendingMaps = new IntList();

  /** Whether a request to this source is in flight. */
  boolean isRequested;

  boolean isQueued;
  boolean isStalled;
  boolean needsVerification;

  int failureCount;
  long retryTick;
  long nextReportTick;
  long observedBytes;
  int silentTicks;

  SourceState(int id, ShuffleSource source, long rank) {
    this.rank = rank;
    this.id = id;
    this.source = source;
  }
}
