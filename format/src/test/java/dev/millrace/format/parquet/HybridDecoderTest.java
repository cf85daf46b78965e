package dev.millrace.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HybridDecoderTest {
  private static final int INDEX_COUNT = 64;

  @ParameterizedTest
  @ValueSource(ints = {2, 7, 16, 19, 20, 32})
  void decodesEntriesUpToAnIndexOutsideTheDictionary(int bitWidth) {
    int entryCount = (1 << Math.min(bitWidth, 20)) - 1;
    long[] entries = LongStream.range(0, entryCount).map(index -> ~index * 7).toArray();
    int[] indexes = new Random(bitWidth).ints(INDEX_COUNT, 0, entryCount).toArray();
    indexes[INDEX_COUNT - 1] = (int) ((1L << bitWidth) - 1);
    // The bit width, and one packed run.
    var bits = BitSet.valueOf(new byte[] {(byte) bitWidth, INDEX_COUNT / 8 * 2 + 1});
    for (int bit = 0; bit < INDEX_COUNT * bitWidth; bit++) {
      bits.set(16 + bit, (indexes[bit / bitWidth] >>> (bit % bitWidth) & 1) != 0);
    }
    var page = new PageCursor(Arrays.copyOf(bits.toByteArray(), 512), 0, 2 + 8 * bitWidth);
    var decoder = HybridDecoder.forDictionary(page, entries, new byte[0]);

    long[] values = new long[INDEX_COUNT - 1];
    decoder.decodeValues(values, 0, 5);
    decoder.decodeValues(values, 5, values.length - 5);

    assertThat(values)
        .containsExactly(
            Arrays.stream(indexes, 0, values.length).mapToLong(index -> entries[index]).toArray());
    assertThatThrownBy(() -> decoder.decodeValues(values, 0, 1))
        .hasMessageContaining("outside its dictionary");
  }
}
