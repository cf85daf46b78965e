package dev.millrace.engine.testing;

import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.RecordSink;
import dev.millrace.engine.program.SortedRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Groups records by partition and key in a sorted map. */
final class InMemoryShuffle implements RecordSink {
  @SuppressWarnings("ArrayRecordComponent") // The map's comparator compares the content.
  private record Key(int partition, byte[] bytes) {}

  private final SortedMap<Key, List<byte[]>> groups =
      new TreeMap<>(
          Comparator.comparingInt(Key::partition)
              .thenComparing(Key::bytes, Arrays::compareUnsigned));

  @Override
  public void writeBatch(RecordBatch batch) {
    for (int index = 0; index < batch.getRecordCount(); index++) {
      groups
          .computeIfAbsent(
              new Key(batch.getPartition(index), batch.copyKey(index)), _ -> new ArrayList<>())
          .add(batch.copyValue(index));
    }
  }

  /**
   * Returns the records from {@code startPartition}, inclusive, to {@code endPartition}, exclusive.
   */
  SortedRecords readPartitions(int startPartition, int endPartition) {
    Iterator<Map.Entry<Key, List<byte[]>>> entries =
        groups
            .subMap(new Key(startPartition, new byte[0]), new Key(endPartition, new byte[0]))
            .entrySet()
            .iterator();
    return new SortedRecords() {
      private Iterator<byte[]> values = Collections.emptyIterator();

      @Override
      public boolean nextKey() {
        if (!entries.hasNext()) {
          return false;
        }
        Map.Entry<Key, List<byte[]>> entry = entries.next();
        partition = entry.getKey().partition();
        keyBytes = entry.getKey().bytes();
        keyLength = keyBytes.length;
        values = entry.getValue().iterator();
        return true;
      }

      @Override
      public boolean nextValue() {
        if (!values.hasNext()) {
          return false;
        }
        valueBytes = values.next();
        valueLength = valueBytes.length;
        return true;
      }
    };
  }
}
