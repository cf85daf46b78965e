package dev.millrace.storage.replica;

import dev.millrace.storage.FileRange;
import org.jspecify.annotations.Nullable;

/** Cuts an extent into units, and remembers the replica that serves it. Not thread-safe. */
final class ExtentCursor {
  /** The length of a long extent's first unit, for which its replicas race. */
  static final int PROBE_BYTES = 4096;

  private final Extent extent;
  private long offset;

  /** The replica that completed the latest unit. */
  @Nullable Replica currentReplica;

  ExtentCursor(Extent extent) {
    this.extent = extent;
    offset = extent.range().offset();
  }

  boolean hasNextUnit() {
    return offset < extent.range().getEnd();
  }

  ReadUnit createNextUnit(int unitBytes) {
    long remainingBytes = extent.range().getEnd() - offset;
    boolean isFirst = offset == extent.range().offset();
    boolean isProbe = isFirst && remainingBytes > unitBytes;
    var range = new FileRange(offset, isProbe ? PROBE_BYTES : Math.min(unitBytes, remainingBytes));
    offset = range.getEnd();
    return new ReadUnit(this, range, extent.replicas(), isFirst, isProbe);
  }
}
