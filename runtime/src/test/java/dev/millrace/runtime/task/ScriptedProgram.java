package dev.millrace.runtime.task;

import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.vector.InputSource;
import dev.millrace.runtime.program.JobProgram;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A program that emits given records and keeps what it is fed. Strings hold one byte a character.
 */
class ScriptedProgram implements JobProgram {
  /** A record with a {@code value} or, in a sum job, with {@code addends}. */
  record Emitted(String key, String value, List<Long> addends) {
    Emitted(String key, String value) {
      this(key, value, List.of());
    }
  }

  record Group(String key, List<String> values) {}

  final List<List<Emitted>> splits;
  final List<Group> reducedGroups = new ArrayList<>();
  final int sumWidth;
  private final boolean hasCombiner;

  ScriptedProgram(List<List<Emitted>> splits) {
    this(splits, 0, false);
  }

  ScriptedProgram(List<List<Emitted>> splits, int sumWidth, boolean hasCombiner) {
    this.splits = splits;
    this.sumWidth = sumWidth;
    this.hasCombiner = hasCombiner;
  }

  /** Yields zero to two values that depend on the order of the input, and is not associative. */
  static List<String> combineValues(List<String> values) {
    return List.of("hash " + values.hashCode(), "count " + values.size())
        .subList(0, values.size() % 3);
  }

  static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }

  static String toText(byte[] bytes, int offset, int length) {
    return new String(bytes, offset, length, StandardCharsets.ISO_8859_1);
  }

  static void addRecord(RecordBatch batch, String key, String value) {
    batch.addRecord(toBytes(key), 0, key.length(), toBytes(value), 0, value.length());
  }

  @Override
  public void map(TaskContext context, InputSource input, RecordSink output) {
    var batch = new RecordBatch(context.getPartitionCount(), sumWidth);
    for (Emitted emitted : splits.get(context.getTaskIndex())) {
      int firstAddend = batch.getRecordCount() * sumWidth;
      addRecord(batch, emitted.key(), emitted.value());
      for (int component = 0; component < sumWidth; component++) {
        batch.getLanes()[firstAddend + component] = emitted.addends().get(component);
      }
      if (batch.isFull()) {
        batch.flushTo(output);
      }
    }
    batch.flushTo(output);
  }

  @Override
  public void mapToRows(TaskContext context, InputSource input, RowSink output) {
    for (Emitted emitted : splits.get(context.getTaskIndex())) {
      byte[] row = toBytes(emitted.key() + "\t" + emitted.value() + "\n");
      output.writeRows(row, 0, row.length, 1);
    }
  }

  @Override
  public boolean hasCombiner() {
    return hasCombiner;
  }

  @Override
  public void combine(TaskContext context, SortedRecords input, RecordSink output) {
    var batch = new RecordBatch(context.getPartitionCount(), 0);
    while (input.nextKey()) {
      int partition = input.getPartition();
      Group group = readGroup(input);
      for (String value : combineValues(group.values())) {
        addRecord(batch, group.key(), value);
        batch.setLastPartition(partition);
        if (batch.isFull()) {
          batch.flushTo(output);
        }
      }
    }
    batch.flushTo(output);
  }

  @Override
  public void reduce(TaskContext context, SortedRecords input, RowSink output) {
    while (input.nextKey()) {
      reducedGroups.add(readGroup(input));
    }
  }

  @Override
  public Aggregates getAggregates() {
    return Aggregates.parse(String.join(",", Collections.nCopies(sumWidth, "sum:long")));
  }

  @Override
  public String describeKey(byte[] key) {
    return toText(key, 0, key.length);
  }

  @Override
  public void close() {}

  private static Group readGroup(SortedRecords input) {
    String key = toText(input.getKeyBytes(), input.getKeyOffset(), input.getKeyLength());
    List<String> values = new ArrayList<>();
    while (input.nextValue()) {
      values.add(toText(input.getValueBytes(), input.getValueOffset(), input.getValueLength()));
    }
    return new Group(key, values);
  }
}
