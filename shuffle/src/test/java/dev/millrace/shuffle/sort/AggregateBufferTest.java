package dev.millrace.shuffle.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.PartitionHash;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.shuffle.memory.TaskMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AggregateBufferTest {
  private final TaskMemory memory = new TaskMemory(64 << 20);

  @Test
  void foldsMoreKeysOfOneSlotThanItProbes() {
    List<byte[]> keys = findKeysOfOneSlot();

    assertThat(foldKeys(keys)).as("entries").isGreaterThan(keys.size());
  }

  @Test
  void listsValuesInEmissionOrderWhileKeysAreEvictedAndTheIndexGrows() {
    List<byte[]> crowdedKeys = findKeysOfOneSlot();
    var buffer = new AggregateBuffer(memory, Aggregates.NONE, 1);
    var random = new Random(1);
    var batch = new RecordBatch(1, 0);
    Map<String, List<Integer>> expected = new TreeMap<>();
    for (int index = 0; index < 100_000; index++) {
      byte[] key =
          index % 4 == 0
              ? crowdedKeys.get(random.nextInt(crowdedKeys.size()))
              : toBytes(random.nextInt(1 + index / 4));
      batch.addRecord(key, 0, key.length, toBytes(index), 0, Integer.BYTES);
      expected.computeIfAbsent(HexFormat.of().formatHex(key), _ -> new ArrayList<>()).add(index);
    }
    assertThat(buffer.addRecords(batch, 0)).isEqualTo(batch.getRecordCount());

    List<Map.Entry<String, List<Integer>>> actual = new ArrayList<>();
    for (SortedRecords sorted = buffer.sortRecords(); sorted.nextKey(); ) {
      List<Integer> values = new ArrayList<>();
      actual.add(
          Map.entry(
              HexFormat.of()
                  .formatHex(sorted.copyKey(), KeyEntries.PARTITION_BYTES, sorted.getKeyLength()),
              values));
      while (sorted.nextValue()) {
        values.add(ByteBuffer.wrap(sorted.getValueBytes()).getInt(sorted.getValueOffset()));
      }
    }
    assertThat(actual).isEqualTo(List.copyOf(expected.entrySet()));
    assertThat(getEntryCount()).isBetween(expected.size() + 1, 2 * expected.size());
  }

  @Test
  void keysOfOnePartitionSpreadOverAllSlots() {
    byte[] key = new byte[Long.BYTES + TaskMemory.PADDING_BYTES];
    Set<Integer> slotIndexes = new HashSet<>();
    int keyCount = 0;
    for (long number = 0; keyCount < 1000; number++) {
      ByteArrays.setLong(key, 0, number);
      if (PartitionHash.getPartition(key, 0, Long.BYTES, 8192) == 0) {
        slotIndexes.add(PartitionHash.hashKey(key, 0, Long.BYTES) & 8191);
        keyCount++;
      }
    }
    // Uniform hashing gives 941 on average.
    assertThat(slotIndexes).hasSizeGreaterThan(900);
  }

  @Test
  void entryMatchesOnlyItsOwnKey() {
    var entries = new KeyEntries(new TaskMemory(1 << 20), 1000);
    for (int length = 0; length < 80; length++) {
      byte[] key = new byte[length + 1 + TaskMemory.PADDING_BYTES];
      int address = entries.addEntry(0, key, 0, length);
      assertThat(entries.hasKey(address, key, 0, length + 1)).isFalse();
      for (int index = 0; index < length; index++) {
        key[index] = 1;
        assertThat(entries.hasKey(address, key, 0, length)).isFalse();
        key[index] = 0;
      }
      key[length] = 1;
      assertThat(entries.hasKey(address, key, 0, length)).as("ignores padding").isTrue();
    }
  }

  private static byte[] toBytes(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private int getEntryCount() {
    return memory
        .getWorkspace(AggregateTable.class, () -> new AggregateTable(memory))
        .entries
        .getCount();
  }

  private static List<byte[]> findKeysOfOneSlot() {
    List<byte[]> keys = new ArrayList<>();
    var words = new KeyWords();
    var batch = new RecordBatch(1, 0);
    for (int number = 0; keys.size() < 3 * AggregateTable.MAX_PROBE_COUNT; number++) {
      byte[] key = toBytes(number);
      batch.truncate(0);
      batch.addRecord(key, 0, key.length, key, 0, 0);
      words.measureKeys(batch, 0, 1, 1);
      words.loadWords(batch.getBytes(), 1, 1);
      if ((words.hashes[0] & 0x1FFF) == 0x1FFF) {
        keys.add(key);
      }
    }
    return keys;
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
    var buffer = new AggregateBuffer(memory, Aggregates.parse("sum:long"), 1);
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
    int entryCount = getEntryCount();
    buffer.clear();
    assertThat(memory.getReservedBytes()).isZero();
    return entryCount;
  }
}
