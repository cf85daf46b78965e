package dev.millrace.runtime.task;

import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.ResultSink;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.stage.ResultWriter;
import dev.millrace.runtime.program.RowFolder;
import dev.millrace.shuffle.memory.TaskMemory;
import dev.millrace.shuffle.merge.SpillSet;
import dev.millrace.shuffle.scratch.ScratchSpace;
import dev.millrace.shuffle.sort.RecordCollector;
import dev.millrace.table.pipeline.FoldSettings;
import java.util.function.Consumer;

/**
 * Stores the consumer's fold in place of a reducer's rows. It has one sorted value for each key, so
 * the file does not depend on memory or spills.
 */
final class ResultFold {
  private ResultFold() {}

  /** Calls {@code reduce} with {@code output}, or with a sink that folds rows into it. */
  static void runReduce(
      TaskDefinition definition,
      TaskResources resources,
      TaskContext context,
      RowSink output,
      Consumer<RowSink> reduce) {
    RowFolder.Factory factory =
        definition
            .settings()
            .getValue(FoldSettings.CONSUMER_CLASS)
            .flatMap(definition.program()::findRowFolder)
            .orElse(null);
    if (factory == null || !(output instanceof ResultSink(ResultWriter writer, _))) {
      reduce.accept(output);
      return;
    }
    // Segments may fill the slot's pages, so the fold's pages take the quarter for sort arrays.
    long budgetBytes =
        Math.max(TaskMemory.MIN_BUDGET_BYTES, resources.memory().getBudgetBytes() / 3);
    TaskMemory memory =
        resources.memory().getWorkspace(TaskMemory.class, () -> new TaskMemory(budgetBytes));
    var scratch = new ScratchSpace(context, resources.scratchLimitBytes());
    scratch.setSpillName("fold");
    scratch.enableOverflow(resources.storage(), definition.stagedFile());
    var spills = new SpillSet(memory, scratch, definition.encoding());
    try (var collector = new RecordCollector(context, memory, spills, factory.aggregates())) {
      RowFolder folder = factory.constructor().apply(writer, collector);
      reduce.accept(new ResultSink(folder, null));
      writer.startFold(folder.finishRows());
      writeTotals(collector.sortRecords(), writer);
    }
  }

  private static void writeTotals(SortedRecords totals, ResultWriter writer) {
    var batch = new RecordBatch(0, 0);
    while (totals.nextKey()) {
      // Folding spills reads ahead, so nextValue may overwrite the key's bytes.
      int keyEnd =
          appendBytes(
              totals.getKeyBytes(),
              totals.getKeyOffset(),
              totals.getKeyLength(),
              batch,
              batch.getByteCount());
      totals.nextValue();
      batch.commitRecord(
          keyEnd,
          appendBytes(
              totals.getValueBytes(),
              totals.getValueOffset(),
              totals.getValueLength(),
              batch,
              keyEnd));
      if (batch.isFull()) {
        batch.flushTo(writer);
      }
    }
    batch.flushTo(writer);
  }

  private static int appendBytes(
      byte[] source, int offset, int length, RecordBatch batch, int position) {
    System.arraycopy(
        source, offset, batch.reserveBytes((long) position + length), position, length);
    return position + length;
  }
}
