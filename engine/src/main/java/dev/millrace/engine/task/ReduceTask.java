package dev.millrace.engine.task;

import dev.millrace.engine.segment.SegmentSink;
import java.io.IOException;
import java.io.InputStream;

/** Reduces one partition. {@link #run} waits until every map's segment has been accepted. */
public final class ReduceTask implements Task, SegmentSink {
  /** Maps the version of one map's output to its term of an additive fingerprint. */
  public interface FingerprintFunction {
    long computeTerm(int mapIndex, long digest);
  }

  public ReduceTask(
      TaskDefinition definition,
      TaskResources resources,
      int mapCount,
      FingerprintFunction fingerprint) {}

  @Override
  public long acceptSegment(int mapIndex, long length, InputStream input) throws IOException {
    throw new UnsupportedOperationException("not implemented");
  }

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
