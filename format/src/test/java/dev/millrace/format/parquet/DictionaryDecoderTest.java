package dev.millrace.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DictionaryDecoderTest {
  private static final int ENTRY_COUNT = 5000;

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 2, ENTRY_COUNT - 1})
  void decodesEvenlySpacedEntriesWithAtMostOneException(int exceptionIndex) {
    long[] entries =
        LongStream.range(0, ENTRY_COUNT)
            .map(index -> Long.MAX_VALUE - 99 + 7 * index + (index == exceptionIndex ? 1 : 0))
            .toArray();
    // One packed run of 16-bit indexes, of which the last are outside the dictionary.
    ByteBuffer page = ByteBuffer.allocate(128).order(ByteOrder.LITTLE_ENDIAN);
    page.put((byte) 16).put((byte) 3);
    for (int index : new int[] {2, 0, ENTRY_COUNT - 1, 1, ENTRY_COUNT, 0, 0, 0}) {
      page.putShort((short) index);
    }
    var decoder =
        new DictionaryDecoder(
            new PageCursor(page.array(), 0, page.position()),
            entries,
            ENTRY_COUNT,
            DictionaryDecoder.findStep(entries, ENTRY_COUNT),
            new byte[0],
            false);

    long[] values = new long[4];
    decoder.decodeValues(values, 0, values.length);
    assertThat(values)
        .containsExactly(entries[2], entries[0], entries[ENTRY_COUNT - 1], entries[1]);
    assertThatThrownBy(() -> decoder.decodeValues(values, 0, 1))
        .hasMessageContaining("outside its dictionary");
  }
}
