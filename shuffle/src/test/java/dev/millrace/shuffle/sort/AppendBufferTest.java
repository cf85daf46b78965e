package dev.millrace.shuffle.sort;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.shuffle.memory.TaskMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class AppendBufferTest {
  private static final String ALPHABET = "\0\1ab\200\377";

  static IntStream listSeeds() {
    return IntStream.range(0, 36);
  }

  /** The first keys share a prefix, and later ones end within it or lie on either side of it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void sortsStablyWhenTheSampleIsNotRepresentative(int seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var memory = new TaskMemory(List.of(64 << 10, 2 << 20, 16 << 20).get(seed % 3));
    int partitionCount = List.of(1, 2, 7, Integer.MAX_VALUE).get(seed % 4);
    var buffer = new AppendBuffer(memory);
    String prefix = createText(random, random.nextInt(40));
    var expected = new TreeMap<String, List<String>>();
    for (int batchIndex = 0; batchIndex < 150; batchIndex++) {
      var batch = new RecordBatch(partitionCount, 0);
      for (int index = 0; index < 100; index++) {
        int prefixLength = batchIndex < 20 ? prefix.length() : random.nextInt(prefix.length() + 1);
        String coldKey = prefix.substring(0, prefixLength) + createText(random, random.nextInt(12));
        byte[] key = (random.nextBoolean() ? prefix : coldKey).getBytes(ISO_8859_1);
        byte[] value = new byte[random.nextInt(random.nextInt(200) == 0 ? 20_000 : 300)];
        random.nextBytes(value);
        batch.addRecord(key, 0, key.length, value, 0, value.length);
      }
      addBatch(buffer, batch, expected);
    }
    assertSortedAndClear(buffer, expected);
    assertThat(memory.getReservedBytes()).isZero();
  }

  /**
   * One key in thousands differs where the others agree, so the sample of varying bits misses it.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void sortsKeysThatDifferInRareBits(int seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var buffer = new AppendBuffer(new TaskMemory(16 << 20));
    var batch = new RecordBatch(1 + seed % 2, 0);
    byte[] template = createText(random, random.nextInt(2, 80)).getBytes(ISO_8859_1);
    int varyingStart = random.nextInt(template.length);
    int varyingEnd = Math.min(template.length, varyingStart + random.nextInt(14));
    int digitCount = List.of(2, 10, 256).get(seed % 3);
    for (int index = random.nextInt(3_000, seed % 9 == 0 ? 60_000 : 9_000); index > 0; index--) {
      byte[] key = template.clone();
      for (int offset = varyingStart; offset < varyingEnd; offset++) {
        key[offset] = (byte) random.nextInt(digitCount);
      }
      if (random.nextInt(3_000) == 0) {
        key[random.nextInt(key.length)] ^= (byte) (1 << random.nextInt(8));
      }
      int keyLength = random.nextInt(9_000) == 0 ? random.nextInt(key.length) : key.length;
      batch.addRecord(key, 0, keyLength, ByteBuffer.allocate(4).putInt(index).array(), 0, 4);
    }
    var expected = new TreeMap<String, List<String>>();

    addBatch(buffer, batch, expected);

    assertSortedAndClear(buffer, expected);
  }

  @Test
  void sortsABatchOfMillionsOfRecords() {
    int recordCount = 4_300_000;
    var batch = new RecordBatch(1, 0);
    ByteBuffer key = ByteBuffer.allocate(Integer.BYTES);
    for (int index = recordCount - 1; index >= 0; index--) {
      batch.addRecord(key.putInt(0, index).array(), 0, Integer.BYTES, key.array(), 0, 0);
    }
    var buffer = new AppendBuffer(new TaskMemory(600 << 20));

    assertThat(buffer.addRecords(batch, 0)).isEqualTo(recordCount);

    int sortedCount = 0;
    SortedRecords records = buffer.sortRecords();
    while (records.nextKey()
        && ByteBuffer.wrap(records.getKeyBytes()).getLong(records.getKeyOffset()) == sortedCount) {
      sortedCount++;
    }
    assertThat(sortedCount).isEqualTo(recordCount);
  }

  private static String createText(Random random, int length) {
    return new String(
        random.ints(length, 0, ALPHABET.length()).map(ALPHABET::charAt).toArray(), 0, length);
  }

  private static void addBatch(
      AppendBuffer buffer, RecordBatch batch, Map<String, List<String>> expected) {
    for (int index = 0; index < batch.getRecordCount(); ) {
      for (int end = buffer.addRecords(batch, index); index < end; index++) {
        byte[] partition = ByteBuffer.allocate(4).putInt(batch.getPartition(index)).array();
        String sortKey =
            new String(partition, ISO_8859_1) + new String(batch.copyKey(index), ISO_8859_1);
        expected
            .computeIfAbsent(sortKey, _ -> new ArrayList<>())
            .add(new String(batch.copyValue(index), ISO_8859_1));
      }
      if (index < batch.getRecordCount()) {
        assertSortedAndClear(buffer, expected);
      }
    }
  }

  private static void assertSortedAndClear(
      AppendBuffer buffer, Map<String, List<String>> expected) {
    List<Map.Entry<String, List<String>>> actual = new ArrayList<>();
    for (SortedRecords records = buffer.sortRecords(); records.nextKey(); ) {
      var sortKey =
          new String(
              records.getKeyBytes(), records.getKeyOffset(), records.getKeyLength(), ISO_8859_1);
      List<String> values = new ArrayList<>();
      while (records.nextValue()) {
        byte[] bytes = records.getValueBytes();
        values.add(
            new String(bytes, records.getValueOffset(), records.getValueLength(), ISO_8859_1));
      }
      actual.add(Map.entry(sortKey, values));
    }
    assertThat(actual).isEqualTo(List.copyOf(expected.entrySet()));
    buffer.clear();
    expected.clear();
  }
}
