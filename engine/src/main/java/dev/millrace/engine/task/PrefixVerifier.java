package dev.millrace.engine.task;

import dev.millrace.engine.format.SplitInput;
import dev.millrace.engine.merge.SpillSet;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.InputSource;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.RecordSink;
import dev.millrace.engine.program.ResultBlock;
import dev.millrace.engine.program.ResultSink;
import dev.millrace.engine.program.RowSink;
import dev.millrace.engine.program.TaskContext;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.scratch.ScratchSpace;
import dev.millrace.engine.sort.RecordCollector;
import dev.millrace.engine.table.Projection;
import dev.millrace.engine.table.RowBatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Runs a program repeatedly over a short prefix of a task's input, and compares the outputs. That
 * saves the second attempt of a large task. It never fails a job: without a positive result, the
 * coordinator repeats a whole task. See {@code journal/verification.md}.
 */
final class PrefixVerifier {
  /** A prefix may hold a single key, on which two runs of a random reducer often agree. */
  private static final int MIN_COMPARED_ROW_COUNT = 32;

  static final long MAX_REPETITION_NANOS = 50_000_000;

  private final TaskDefinition definition;
  private final TaskContext taskContext;

  /** The context of the current run, whose counters and skipped records are discarded. */
  private volatile @Nullable TaskContext trialContext;

  private PrefixComparison comparison = PrefixComparison.INCONCLUSIVE;

  PrefixVerifier(TaskDefinition definition, TaskContext taskContext) {
    this.definition = definition;
    this.taskContext = taskContext;
  }

  PrefixComparison getComparison() {
    return comparison;
  }

  /** Any thread may call this. */
  long getProgressCount() {
    TaskContext context = trialContext;
    return context == null ? 0 : context.getInputRecordCount() + context.getProgressCount();
  }

  /** Any thread may call this, after it has cancelled the task's context. */
  void cancel() {
    TaskContext context = trialContext;
    if (context != null) {
      context.cancel();
    }
  }

  void verifyMap(Supplier<SplitInput> inputFactory, TaskResources resources) {
    compareRuns(
        definition.partitionCount() == 0 ? 0 : definition.program().getAggregates().getLaneCount(),
        /* minRecordCount= */ 1,
        (context, digest) -> {
          try (SplitInput input = inputFactory.get()) {
            if (definition.partitionCount() == 0) {
              definition.program().mapToRows(context, new FirstBlock(input), createRowSink(digest));
            } else if (definition.program().hasCombiner()) {
              mapAndCombine(context, new FirstBlock(input), resources, digest);
            } else {
              definition.program().map(context, new FirstBlock(input), digest);
            }
          }
        });
  }

  private void mapAndCombine(
      TaskContext context, InputSource input, TaskResources resources, RecordSink output) {
    JobProgram program = definition.program();
    var scratch = new ScratchSpace(context, resources.scratchLimitBytes());
    var spills = new SpillSet(resources.memory(), scratch, definition.encoding());
    try (var collector =
        new RecordCollector(context, resources.memory(), spills, program.getAggregates())) {
      program.map(context, input, collector);
      program.combine(context, collector.sortRecords(), output);
    }
  }

  void verifyReduce(RecordPrefix prefix) {
    JobProgram program = definition.program();
    ToIntFunction<byte[]> groupLength = program.findGroupLengthFunction().orElse(key -> key.length);
    compareRuns(
        0,
        MIN_COMPARED_ROW_COUNT,
        (context, digest) -> {
          Runnable progressListener =
              () -> {
                context.reportProgress();
                context.checkCancelled();
              };
          program.reduce(
              context,
              prefix.openCompleteGroups(groupLength, progressListener),
              createRowSink(digest));
        });
  }

  /** Repeats the trial until {@code minRecordCount} records have matched, or time has run out. */
  private void compareRuns(
      int laneCount, int minRecordCount, BiConsumer<TaskContext, OutputDigest> trial) {
    var first = new OutputDigest(laneCount);
    try {
      trial.accept(createTrialContext("first-trial"), first);
      if (first.recordCount > 0) {
        LockSupport.parkNanos(1_000_000); // Output that depends on the millisecond must differ.
        long startNanos = System.nanoTime();
        int repetitionCount = 0;
        boolean isEqual;
        do {
          var repeated = new OutputDigest(laneCount);
          repetitionCount++;
          trial.accept(createTrialContext("trial-" + repetitionCount), repeated);
          isEqual = first.matches(repeated);
        } while (isEqual
            && repetitionCount * first.recordCount < minRecordCount
            && System.nanoTime() - startNanos < MAX_REPETITION_NANOS);
        comparison = isEqual ? PrefixComparison.EQUAL : PrefixComparison.DIFFERENT;
      }
    } catch (TaskFailure e) {
      // The real run reports the program's errors, unless only the missing input caused them.
      if (e.getKind() != TaskFailure.Kind.USER_CODE
          && e.getKind() != TaskFailure.Kind.INVALID_JOB) {
        throw e;
      }
    } finally {
      trialContext = null;
    }
  }

  private TaskContext createTrialContext(String directoryName) {
    var context =
        new TaskContext(
            definition.taskIndex(),
            definition.partitionCount(),
            taskContext.getScratchDirectory().resolve(directoryName),
            Long.MAX_VALUE,
            (_, _, _, _) -> {});
    context.setStage(taskContext.getStage(), taskContext.getStorage());
    trialContext = context;
    taskContext.checkCancelled();
    return context;
  }

  private RowSink createRowSink(OutputDigest digest) {
    return taskContext.getStage().keepsResult() ? new ResultSink(digest, null) : digest;
  }

  private static final class OutputDigest implements RecordSink, RowSink {
    private final int laneCount;
    private final CRC32C checksum = new CRC32C();
    private long laneHash;
    private long recordCount;

    private OutputDigest(int laneCount) {
      this.laneCount = laneCount;
    }

    @Override
    public int getLaneCount() {
      return laneCount;
    }

    @Override
    public void writeBatch(RecordBatch batch) {
      writeRows(batch.getBytes(), 0, batch.getByteCount(), batch.getRecordCount());
      for (int index = 0; index < batch.getRecordCount() * laneCount; index++) {
        laneHash = 31 * laneHash + batch.getLanes()[index];
      }
      for (int index = 0;
          batch.hasExplicitPartitions() && index < batch.getRecordCount();
          index++) {
        laneHash = 31 * laneHash + batch.getPartition(index);
      }
    }

    @Override
    public void writeRows(byte[] bytes, int offset, int length, int rowCount) {
      checksum.update(bytes, offset, length);
      recordCount += rowCount;
    }

    private boolean matches(OutputDigest other) {
      return recordCount == other.recordCount
          && laneHash == other.laneHash
          && checksum.getValue() == other.checksum.getValue();
    }
  }

  /** Ends a split after its first chunk, batch or block. */
  private static final class FirstBlock implements InputSource {
    private final InputSource source;
    private int readCount;

    private FirstBlock(InputSource source) {
      this.source = source;
    }

    @Override
    public @Nullable InputChunk readChunk() {
      return readCount++ == 0 ? source.readChunk() : null;
    }

    @Override
    public @Nullable RowBatch readBatch(Projection projection) {
      return readCount++ == 0 ? source.readBatch(projection) : null;
    }

    @Override
    public @Nullable ResultBlock readResults() {
      return readCount++ == 0 ? source.readResults() : null;
    }
  }
}
