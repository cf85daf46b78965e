package dev.millrace.engine.task;

import dev.millrace.storage.InputSplit;
import java.nio.file.Path;

/** Maps one split into a map output file or, in a map-only job, into a staged file of rows. */
public final class MapTask implements Task {
  /** Creates an attempt that writes {@code outputFile}, and deletes it again if it fails. */
  public MapTask(
      TaskDefinition definition,
      TaskResources resources,
      InputSplit split,
      long maxBadRecords,
      Path outputFile) {}

  @Override
  public TaskResult run() {
    throw new UnsupportedOperationException("not implemented");
  }

  @Override
  public void cancel() {}

  @Override
  public TaskProgress getProgress() {
    return new TaskProgress(false, 0, 0, 0);
  }
}
