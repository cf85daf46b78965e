package dev.millrace.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.format.vector.TextSpellings;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StringCacheTest {
  @ParameterizedTest
  @CsvSource({"1, 0, a", "300, 0, a", "300, 11, é", "3000, 100, a", "5000, 0, a", "5000, 3, é"})
  void returnsEachEntryOfADictionary(int entryCount, int minLength, String letter) {
    List<String> entries =
        IntStream.range(0, entryCount)
            .mapToObj(index -> letter.repeat(minLength + index % 3) + (index == 0 ? "" : index))
            .toList();
    ByteBuffer page = ByteBuffer.allocate(1 << 19).order(ByteOrder.LITTLE_ENDIAN);
    long[] ranges = new long[entryCount];
    var spellings = new TextSpellings();
    for (int index = 0; index < entryCount; index++) {
      byte[] bytes = entries.get(index).getBytes(UTF_8);
      page.putInt(bytes.length).put(bytes);
      ranges[index] = ByteRange.of(page.position() - bytes.length, page.position());
      spellings.observeParquetString(bytes, 0, bytes.length);
    }

    var cache = new StringCache(page.array(), ranges, entryCount);
    for (int pass = 0; pass < 2; pass++) {
      assertThat(IntStream.range(0, entryCount).mapToObj(index -> cache.getString(ranges[index])))
          .isEqualTo(entries);
    }
    assertThat(cache.noncanonicalTypeMask).isEqualTo(spellings.getNoncanonicalTypeMask());
    assertThat(PageSequence.areValidUtf8(page.array(), ranges, entryCount)).isTrue();
    page.put(page.position() - 1, (byte) 0xFF);
    assertThat(PageSequence.areValidUtf8(page.array(), ranges, entryCount))
        .isEqualTo(entries.getLast().isEmpty());
  }
}
