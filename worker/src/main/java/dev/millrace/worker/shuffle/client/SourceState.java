package dev.millrace.worker.shuffle.client;

import dev.millrace.protocol.message.ShuffleSource;

/**
 * One reducer's dealings with one source. Times are in ticks of the fetcher's timer, which does not
 * advance while this process is paused.
 */
final class SourceState {
  final int id;
  final ShuffleSource source;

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

  SourceState(int id, ShuffleSource source) {
    this.id = id;
    this.source = source;
  }
}
