package dev.millrace.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.api.internal.ByteRange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageSequenceTest {
  @ParameterizedTest
  @CsvSource({"1, 0, a", "300, 0, a", "300, 11, é", "3000, 100, a", "5000, 0, a", "5000, 3, é"})
  void detectsInvalidUtf8InTheLastByteOfADictionary(int entryCount, int minLength, String letter) {
    ByteBuffer page = ByteBuffer.allocate(1 << 19).order(ByteOrder.LITTLE_ENDIAN);
    long[] ranges = new long[entryCount];
    for (int index = 0; index < entryCount; index++) {
      byte[] bytes =
          (letter.repeat(minLength + index % 3) + (index == 0 ? "" : index)).getBytes(UTF_8);
      page.putInt(bytes.length).put(bytes);
      ranges[index] = ByteRange.of(page.position() - bytes.length, page.position());
    }
    boolean isLastEntryEmpty = ByteRange.getStart(ranges[entryCount - 1]) == page.position();

    assertThat(PageSequence.areValidUtf8(page.array(), ranges, entryCount)).isTrue();
    page.put(page.position() - 1, (byte) 0xFF);
    assertThat(PageSequence.areValidUtf8(page.array(), ranges, entryCount))
        .isEqualTo(isLastEntryEmpty);
  }
}
