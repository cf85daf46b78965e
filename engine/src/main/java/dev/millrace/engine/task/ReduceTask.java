package dev.millrace.engine.task;

import dev.millrace.engine.format.output.TaskOutput;
import dev.millrace.engine.merge.SegmentStore;
import dev.millrace.engine.program.TaskContext;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.scratch.ScratchSpace;
import dev.millrace.engine.segment.FingerprintFunction;
import dev.millrace.engine.segment.SegmentSink;
import dev.millrace.engine.stage.IdleProcessors;
import dev.millrace.engine.task.TaskResult.ReduceSummary;
import dev.millrace.engine.task.TaskResult.StagedFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/** Reduces one partition. {@link #run} waits until every map's segment has been accepted. */
public final class ReduceTask implements Task, SegmentSink {

  /** After each such number of records, merging may move to another thread. */
  private static final int IDLE_CHECK_RECORD_COUNT = 1 << 17;

  private final TaskDefinition definition;
  private final LongPredicate shouldPrefetch;
  private final TaskResources resources;
  private final ScratchSpace scratch;
  private final int mapCount;
  private final TaskContext context;
  private final SegmentStore segments;
  private final AtomicLong consumedRecordCount = new AtomicLong();

  /** Creates an attempt. Once it has accepted a segment, only {@link #run} frees its memory. */
  public ReduceTask(
      TaskDefinition definition,
      TaskResources resources,
      int mapCount,
      FingerprintFunction fingerprint) {
    this(
        definition,
        resources,
        mapCount,
        fingerprint,
        recordCount ->
            (recordCount + 1) % IDLE_CHECK_RECORD_COUNT == 0 && IdleProcessors.areAvailable());
  }

  ReduceTask(
      TaskDefinition definition,
      TaskResources resources,
      int mapCount,
      FingerprintFunction fingerprint,
      LongPredicate shouldPrefetch) {
    this.shouldPrefetch = shouldPrefetch;
    this.definition = definition;
    this.resources = resources;
    this.mapCount = mapCount;

    int partition = definition.taskIndex();
    context = new TaskContext(partition, definition.partitionCount(), resources.scratchDirectory());
    scratch = new ScratchSpace(context, resources.scratchLimitBytes());

    segments =
        new SegmentStore(
            resources.memory(), scratch, definition.encoding(), partition, mapCount, fingerprint);
  }

  @Override
  public boolean acceptSegment(int[] mapIndexes, long length, InputStream input)
      throws IOException {
    return segments.acceptSegment(mapIndexes, length, input);
  }

  @Override
  public TaskResult run() {
    try (segments) {
      return Attempts.runAttempt(definition, resources.storage(), context, this::reducePartition);
    }
  }

  @Override
  public void cancel() {
    context.cancel();
    segments.abort(new TaskFailure(TaskFailure.Kind.CANCELLED, "The attempt was cancelled"));
  }

  @Override
  public String describeData() {
    SegmentStore.Totals fetched = segments.getTotals();
    if (fetched.mapCount() < mapCount) {
      return "";
    }
    return String.format(
        Locale.ROOT,
        "It was reducing %spartition %d, which has %,d record(s) in %,d stored bytes.",
        context.describeCurrentKey().map(key -> "key " + key + " of ").orElse(""),
        definition.taskIndex(),
        fetched.recordCount(),
        fetched.storedBytes());
  }

  @Override
  public TaskProgress getProgress() {
    SegmentStore.Totals fetched = segments.getTotals();
    long consumedCount = consumedRecordCount.get();
    boolean isFetching = fetched.mapCount() < mapCount;
    return new TaskProgress(
        isFetching,
        isFetching
            ? (double) fetched.mapCount() / mapCount
            : (double) consumedCount / Math.max(1, fetched.recordCount()),
        fetched.storedBytes(),
        fetched.mapCount() + consumedCount + context.getProgressCount());
  }

  private TaskResult reducePartition() {
    var timer = new PhaseTimer();
    // Other threads are fetching while storage creates the file.
    try (TaskOutput output = Attempts.createOutput(definition, resources, context, scratch)) {
      segments.awaitSegments();
      timer.endPhase("fetch");
      ReduceSummary summary;
      try (var input =
          new ReduceInput(segments.mergeSegments(), shouldPrefetch, context, consumedRecordCount)) {
        timer.endPhase("merge");
        definition.program().reduce(context, input, output.getSink());
        summary = input.createSummary(segments.getTotals(), definition.program());
      }
      checkAllConsumed(consumedRecordCount.get());
      timer.endPhase("reduce");
      List<StagedFile> rows = Attempts.finishOutput(output);
      timer.endPhase("sync");
      return new TaskResult(
          summary,
          rows,
          context.getKeyShape(),
          context.getCounters().getTotals(),
          timer.getPhaseNanos());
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
}
