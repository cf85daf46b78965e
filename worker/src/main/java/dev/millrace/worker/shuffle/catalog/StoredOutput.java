package dev.millrace.worker.shuffle.catalog;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file with one segment for each partition. Any thread may call the public methods. */
public abstract sealed class StoredOutput permits SingleOutput, MergedOutput {
  private final Path file;

  /** The length of the file; 0 for an unfinished merge. */
  long lengthBytes;

  /** The unfinished merge that reads this output, or the finished one that contains it. */
  @Nullable MergedOutput parent;

  int servedCount;

  StoredOutput(Path file, long lengthBytes) {
    this.file = file;
    this.lengthBytes = lengthBytes;
  }

  public Path getFile() {
    return file;
  }

  /** Returns the map outputs whose records this file holds. No two are of the same map. */
  public abstract List<SingleOutput> getMembers();

  /** Returns the index of each member's map. The caller must not modify the array. */
  public abstract int[] getMapIndexes();

  /** Returns the number of merges that the records have passed through. */
  abstract int getLevel();
}
