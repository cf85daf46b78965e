package dev.millrace.shuffle.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.shuffle.memory.TaskMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AggregateBufferTest {
  private final TaskMemory memory = new TaskMemory(64 << 20);
  private final RecordBuffer records = new RecordBuffer(memory);

  @Test
  void foldsMoreKeysOfOneSlotThanItProbes() {
    List<byte[]> keys = new ArrayList<>();
    var words = new KeyWords();
    var batch = new RecordBatch(1, 0);
    for (int number = 0; keys.size() < 3 * AggregateTable.MAX_PROBE_COUNT; number++) {
      byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
      batch.truncate(0);
      batch.addRecord(key, 0, key.length, key, 0, 0);
      words.measureKeys(batch, 0, 1, 1);
      words.loadWords(batch.getBytes(), 1, 1);
      if ((words.hashes[0] & 0x1FFF) == 0x1FFF) {
        keys.add(key);
      }
    }
    assertThat(foldKeys(keys)).as("entries").isGreaterThan(keys.size());
  }

  @Test
  void distinguishesKeysByTheirLengthAndByEachByte() {
    for (int maxLength : List.of(7, 8, 24, 63, 64, 80)) {
      List<byte[]> keys = new ArrayList<>();
      for (int length = 0; length <= maxLength; length++) {
        keys.add(new byte[length]);
        for (int index = 0; index < length; index++) {
          keys.add(new byte[length]);
          keys.getLast()[index] = (byte) (length % 2 == 0 ? -1 : index + 1);
        }
      }
      // Keys that precede a widening get a second entry.
      assertThat(foldKeys(keys)).as("entries").isLessThanOrEqualTo(2 * keys.size());
    }
  }

  /** Checks the sums of random {@code keys}, and returns the number of entries that they took. */
  private int foldKeys(List<byte[]> keys) {
    var buffer = new AggregateBuffer(memory, records, Aggregates.parse("sum:long"), 1);
    var random = new Random(1);
    var batch = new RecordBatch(1, 1);
    Map<String, Long> expected = new TreeMap<>();
    for (int index = 0; index < 20 * keys.size(); index++) {
      byte[] key = keys.get(random.nextInt(keys.size()));
      batch.reserveLanes()[index] = index;
      batch.addRecord(key, 0, key.length, key, 0, 0);
      expected.merge(HexFormat.of().formatHex(key), (long) index, Long::sum);
    }
    assertThat(buffer.addRecords(batch, 0)).isEqualTo(batch.getRecordCount());

    List<Map.Entry<String, Long>> actual = new ArrayList<>();
    long[] total = new long[1];
    for (SortedRecords sorted = buffer.sortRecords(); sorted.nextKey() && sorted.nextValue(); ) {
      byte[] key =
          Arrays.copyOfRange(sorted.copyKey(), KeyEntries.PARTITION_BYTES, sorted.getKeyLength());
      new Decoder()
          .reset(sorted.getValueBytes(), sorted.getValueOffset(), sorted.getValueLength())
          .tryReadVarint(total, 0);
      actual.add(Map.entry(HexFormat.of().formatHex(key), total[0]));
    }
    assertThat(actual).isEqualTo(List.copyOf(expected.entrySet()));
    int entryCount = records.entries.getCount();
    buffer.clear();
    assertThat(memory.getReservedBytes()).isZero();
    return entryCount;
  }
}
