package dev.millrace.engine.segment;

/** Which segment a writer seals or a reader expects. It enters every tag but is not stored. */
public record SegmentIdentity(int mapIndex, int partition) {
  /** The identity of all spills. Their keys carry a source index, and they are never encrypted. */
  public static final SegmentIdentity SPILL = new SegmentIdentity(-1, -1);

  public boolean isSpill() {
    return mapIndex < 0;
  }

  @Override
  public String toString() {
    return isSpill() ? "spill" : "segment of map " + mapIndex + " for partition " + partition;
  }
}
