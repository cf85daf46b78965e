package dev.millrace.worker.shuffle.catalog;

import java.nio.file.Path;
import java.util.List;

/** One map attempt's own file, which stays fetchable after it has been merged. */
public final class SingleOutput extends StoredOutput {
  private final OutputKey key;

  boolean hasFailedMerge;

  /** The latest request that named this output, and its position in that request. */
  long requestNumber;

  int requestPosition;

  SingleOutput(OutputKey key, Path file, long lengthBytes) {
    super(file, lengthBytes);
    this.key = key;
  }

  public OutputKey getKey() {
    return key;
  }

  @Override
  public List<SingleOutput> getMembers() {
    return List.of(this);
  }

  @Override
  public int[] getMapIndexes() {
    return new int[] {key.mapIndex()};
  }

  @Override
  int getLevel() {
    return 0;
  }
}
