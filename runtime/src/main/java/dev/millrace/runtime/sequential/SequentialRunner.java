package dev.millrace.runtime.sequential;

import dev.millrace.format.record.BadRecordSink;
import dev.millrace.format.record.DeclaredExceptions;
import dev.millrace.format.record.InputTally;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.RangePartitioner;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.ResultSink;
import dev.millrace.format.record.RowShape;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.StageSettings;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.vector.InputSource;
import dev.millrace.runtime.codec.TableSink;
import dev.millrace.runtime.output.TaskOutput;
import dev.millrace.runtime.program.FinishedTasks;
import dev.millrace.runtime.program.JobProgram;
import dev.millrace.runtime.reference.ReferenceSorter;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.file.LocalTrees;
import dev.millrace.table.pipeline.KeyCheckPartition;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a job's result: map each split in order, sort all records by partition, key and
 * emission, and reduce each partition in order.
 */
public final class SequentialRunner implements Closeable {
  /** Record counts. */
  public record Totals(
      long inputRecords,
      long outputRecords,
      long badRecords,
      Map<String, Long> skippedLines,
      Map<String, Long> filterCounts) {
    public static final Totals ZERO = new Totals(0, 0, 0, Map.of(), Map.of());

    public Totals addTotals(Totals other) {
      Map<String, Long> lineCounts = new TreeMap<>(skippedLines);
      other.skippedLines.forEach((reason, count) -> lineCounts.merge(reason, count, Long::sum));
      Map<String, Long> excludedCounts = new TreeMap<>(filterCounts);
      other.filterCounts.forEach((key, count) -> excludedCounts.merge(key, count, Long::sum));
      return new Totals(
          inputRecords + other.inputRecords,
          outputRecords + other.outputRecords,
          badRecords + other.badRecords,
          lineCounts,
          excludedCounts);
    }
  }

  private final JobProgram program;
  private final int reducerCount;
  private final long maxBadRecords;
  private final Path scratchDirectory;
  private final ReferenceShuffle shuffle;
  private final FinishedTasks finishedTasks = new FinishedTasks();
  private final InputTally inputTally = new InputTally();
  private long inputRecordCount;
  private long outputRecordCount;
  private long badRecordCount;
  private long skippedDigest;
  private long emittedDigest;
  private JobSettings settings = new JobSettings(Map.of());
  private @Nullable FileSystem storage;

  public SequentialRunner(
      JobProgram program, int reducerCount, long maxBadRecords, Path scratchDirectory) {
    this(
        program,
        reducerCount,
        maxBadRecords,
        scratchDirectory,
        new ReferenceShuffle(scratchDirectory));
  }

  /** Creates the runner of one {@link SequentialTask}, which is not closed. */
  SequentialRunner(
      JobProgram program,
      int reducerCount,
      long maxBadRecords,
      Path scratchDirectory,
      ReferenceShuffle shuffle) {
    this.program = program;
    this.reducerCount = reducerCount;
    this.maxBadRecords = maxBadRecords;
    this.scratchDirectory = scratchDirectory;
    this.shuffle = shuffle;
  }

  /** Applies the job's {@link RangePartitioner} and its role in a pipeline, if it has them. */
  public void applySettings(JobSettings jobSettings, FileSystem stageStorage) {
    settings = jobSettings;
    storage = stageStorage;
  }

  public void mapSplit(int splitIndex, InputSource input, BadRecordSink badRecords)
      throws IOException {
    TaskContext context = startTask(splitIndex, badRecords);
    if (program.hasCombiner()) {
      try (var splitSorter =
          new ReferenceSorter(scratchDirectory, ReferenceShuffle.SORT_MEMORY_BYTES)) {
        program.map(context, input, createMapSink(splitSorter));
        program.combine(context, splitSorter.sortRecords(), shuffle.records);
      }
    } else {
      program.map(context, input, createMapSink(shuffle.records));
    }
    finishTask(context);
    inputTally.addTally(input.getTally());
  }

  /** Maps one split of a map-only job. */
  public void mapSplitToRows(
      int splitIndex, InputSource input, BadRecordSink badRecords, RowSink output)
      throws IOException {
    TaskContext context = startTask(splitIndex, badRecords);
    countRows(output, sink -> program.mapToRows(context, input, sink));
    finishTask(context);
    inputTally.addTally(input.getTally());
  }

  public void reducePartition(int partitionIndex, RowSink output) throws IOException {
    if (!shuffle.isSorted()) {
      checkKeys();
    }
    reduceRecords(partitionIndex, output);
  }

  /** Requires that the keys have been checked. */
  void reduceRecords(int partitionIndex, RowSink output) throws IOException {
    TaskContext context = startTask(partitionIndex, (_, _, _, _) -> {});
    SortedRecords records = shuffle.selectPartition(partitionIndex);
    countRows(output, sink -> program.reduce(context, records, sink));
    finishTask(context);
  }

  public Totals getTotals() {
    return new Totals(
        inputRecordCount,
        outputRecordCount,
        badRecordCount,
        inputTally.getSkippedLines(),
        inputTally.getFilterCounts());
  }

  /** Describes the only task that this runner has run. */
  SequentialTask.Result createResult(
      @Nullable RowShape fileShape, List<TaskOutput.PartFile> partFiles) {
    return new SequentialTask.Result(
        getTotals(),
        sumCounters(),
        inputTally,
        listUnreadParameters(),
        skippedDigest,
        emittedDigest,
        finishedTasks.getRowShape(),
        fileShape,
        partFiles);
  }

  /** Fails the job if its input lacks a column. Requires that every split has been mapped. */
  public void checkColumnsFound() {
    inputTally.checkColumnsFound();
  }

  /** See {@link JobProgram#listUnreadParameters}. */
  public List<String> listUnreadParameters() {
    return program.listUnreadParameters();
  }

  /** Fails the job if a sum overflows, so it must precede the commit. */
  public Map<String, Long> sumCounters() {
    return finishedTasks.sumCounters();
  }

  @Override
  public void close() {
    shuffle.close();
  }

  private RecordSink createMapSink(ReferenceSorter target) {
    boolean checksKeys = KeyCheckPartition.isEnabled(settings.values());
    boolean needsDigest = !DeclaredExceptions.listNames(settings).isEmpty();
    emittedDigest = 0;
    return RangePartitioner.applySettings(
        settings,
        batch -> {
          for (int index = 0; checksKeys && index < batch.getRecordCount(); index++) {
            shuffle.keysToCheck.addKey(batch.copyKey(index));
          }
          if (needsDigest) {
            addToEmittedDigest(batch);
          }
          target.writeBatch(batch);
        });
  }

  /** Runs the task of the {@link KeyCheckPartition}, whose counters do not count. */
  void checkKeys() throws IOException {
    if (KeyCheckPartition.isEnabled(settings.values())) {
      TaskContext context = startTask(0, (_, _, _, _) -> {});
      context.markKeyCheck();
      program.reduce(context, shuffle.keysToCheck.sortRecords(), (_, _, _, _) -> {});
      LocalTrees.deleteTree(context.getScratchDirectory());
    }
  }

  /** The digest is a sum, because the order of different keys is free. */
  private void addToEmittedDigest(RecordBatch batch) {
    var checksum = new CRC32C();
    for (int index = 0; index < batch.getRecordCount(); index++) {
      checksum.reset();
      checksum.update(batch.getBytes(), batch.getKeyOffset(index), batch.getKeyLength(index));
      checksum.update(batch.getBytes(), batch.getValueOffset(index), batch.getValueLength(index));
      emittedDigest += checksum.getValue();
    }
  }

  private TaskContext startTask(int taskIndex, BadRecordSink badRecords) throws IOException {
    Path taskDirectory = Files.createDirectory(scratchDirectory.resolve("task"));
    var context =
        new TaskContext(
            taskIndex, reducerCount, taskDirectory, maxBadRecords - badRecordCount, badRecords);
    context.markReference();
    if (storage != null) {
      context.setStage(new StageSettings(settings), storage);
    }
    return context;
  }

  private void finishTask(TaskContext context) throws IOException {
    finishedTasks.addTask(context);
    inputRecordCount += context.getInputRecordCount();
    badRecordCount += context.getBadRecords().getCount();
    skippedDigest = context.getBadRecords().getDigest();
    LocalTrees.deleteTree(context.getScratchDirectory());
  }

  private void countRows(RowSink output, Consumer<RowSink> task) {
    if (output instanceof ResultSink(RecordSink records, RowSink rows)) {
      if (rows == null) {
        task.accept(output);
      } else {
        countRows(rows, counted -> task.accept(new ResultSink(records, counted)));
      }
      return;
    }
    if (output instanceof TableSink table) {
      long earlierCount = table.getRowCount();
      task.accept(table);
      outputRecordCount += table.getRowCount() - earlierCount;
      return;
    }
    task.accept(
        (bytes, offset, length, rowCount) -> {
          output.writeRows(bytes, offset, length, rowCount);
          outputRecordCount += rowCount;
        });
  }
}
