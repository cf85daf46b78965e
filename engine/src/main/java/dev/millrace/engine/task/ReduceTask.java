package dev.millrace.engine.task;

import dev.millrace.engine.merge.SegmentStore;
import dev.millrace.engine.output.OutputWriter;
import dev.millrace.engine.program.TaskContext;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.scratch.ScratchSpace;
import dev.millrace.engine.segment.SegmentSink;
import dev.millrace.engine.sort.SumCombiner;
import dev.millrace.engine.task.TaskResult.ReduceSummary;
import dev.millrace.engine.task.TaskResult.StagedFile;
import dev.millrace.storage.Storage;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reduces one partition. {@link #run} waits until every map's segment has been accepted. */
public final class ReduceTask implements Task, SegmentSink {
  /** Maps the version of one map's output to its term of an additive fingerprint. */
  public interface FingerprintFunction {
    long computeTerm(int mapIndex, long digest);
  }

  private final TaskDefinition definition;
  private final Storage storage;
  private final int mapCount;
  private final FingerprintFunction fingerprint;
  private final TaskContext context;
  private final @Nullable SumCombiner combiner;
  private final SegmentStore segments;
  private final AtomicLong consumedRecordCount = new AtomicLong();

  /** Creates an attempt. Once it has accepted a segment, only {@link #run} frees its memory. */
  public ReduceTask(
      TaskDefinition definition,
      TaskResources resources,
      int mapCount,
      FingerprintFunction fingerprint) {
    this.definition = definition;
    this.storage = resources.storage();
    this.mapCount = mapCount;
    this.fingerprint = fingerprint;
    int partition = definition.taskIndex();
    context = new TaskContext(partition, definition.partitionCount(), resources.scratchDirectory());
    var scratch = new ScratchSpace(context, resources.scratchLimitBytes());
    int sumWidth = definition.program().getSumWidth();
    combiner =
        sumWidth == 0 || mapCount < SumCombiner.MIN_MAP_COUNT
            ? null
            : new SumCombiner(context, resources.memory(), sumWidth, mapCount);
    segments =
        new SegmentStore(
            resources.memory(), scratch, definition.encoding(), partition, mapCount, combiner);
  }

  @Override
  public long acceptSegment(int mapIndex, long length, InputStream input) throws IOException {
    return segments.acceptSegment(mapIndex, length, input);
  }

  @Override
  public TaskResult run() {
    try (segments) {
      return Attempts.runAttempt(definition, storage, context, this::reducePartition);
    }
  }

  @Override
  public void cancel() {
    context.cancel();
    segments.abort(new TaskFailure(TaskFailure.Kind.CANCELLED, "The attempt was cancelled"));
  }

  @Override
  public TaskProgress getProgress() {
    SegmentStore.Totals fetched = segments.getTotals();
    long consumedCount = consumedRecordCount.get();
    boolean isFetching = fetched.segmentCount() < mapCount;
    return new TaskProgress(
        isFetching,
        isFetching
            ? (double) fetched.segmentCount() / mapCount
            : (double) consumedCount / Math.max(1, fetched.recordCount()),
        fetched.storedBytes(),
        fetched.segmentCount() + consumedCount + context.getProgressCount());
  }

  private TaskResult reducePartition() {
    var timer = new PhaseTimer();
    // Other threads are fetching while storage creates the file.
    try (OutputWriter output = Attempts.createOutput(definition, storage)) {
      segments.awaitSegments();
      timer.endPhase("fetch");
      var input = new ReduceInput(segments.mergeSegments(), combiner, context, consumedRecordCount);
      timer.endPhase("merge");
      definition.program().reduce(context, input, output);
      ReduceSummary summary = input.createSummary(computeFingerprint(), definition.program());
      checkAllConsumed(summary.consumed().recordCount());
      timer.endPhase("reduce");
      StagedFile rows = Attempts.describeFile(Attempts.getRowFile(definition), output.finish());
      timer.endPhase("sync");
      return new TaskResult(summary, rows, context.getCounters(), timer.getPhaseNanos());
    }
  }

  private void checkAllConsumed(long consumedCount) {
    long fetchedCount = segments.getTotals().recordCount();
    if (consumedCount != fetchedCount) {
      throw new TaskFailure(
          TaskFailure.Kind.USER_CODE,
          "The reducer ended after " + consumedCount + " of " + fetchedCount + " records");
    }
  }

  private long computeFingerprint() {
    long sum = 0;
    for (int mapIndex = 0; mapIndex < mapCount; mapIndex++) {
      sum += fingerprint.computeTerm(mapIndex, segments.getDigest(mapIndex));
    }
    return sum;
  }
}
