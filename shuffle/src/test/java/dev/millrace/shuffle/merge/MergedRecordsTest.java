package dev.millrace.shuffle.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.shuffle.memory.TaskMemory;
import dev.millrace.shuffle.segment.BlockReader;
import dev.millrace.shuffle.segment.RecordCursor;
import dev.millrace.shuffle.segment.RecordWriter;
import dev.millrace.shuffle.segment.SegmentCodec;
import dev.millrace.shuffle.segment.SegmentEncoding;
import dev.millrace.shuffle.segment.SegmentIdentity;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MergedRecordsTest {
  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  /** Keys end in zeros, which codes cannot tell from padding, and differ around the last column. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void ordersByKeyAndSourceWhenCodesCollide(int seed) throws IOException {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    String prefix = "\0".repeat(List.of(0, 5, 865, 2_000).get(seed % 4));
    var expected = new TreeMap<String, List<Integer>>();
    List<RecordCursor> cursors = new ArrayList<>();
    var codec = new SegmentCodec(SegmentEncoding.LOOPBACK);
    for (int sourceIndex = 0; sourceIndex < seed % 35; sourceIndex++) {
      var keys = new TreeSet<String>();
      for (int count = random.nextInt(60); count > 0; count--) {
        var key = new StringBuilder(random.nextInt(20) == 0 ? "" : prefix);
        for (int length = random.nextInt(24); length > 0; length--) {
          key.append("\1\377\0\0\0\0\0\0\0\0\0\0".charAt(random.nextInt(12)));
        }
        keys.add(key.toString());
      }
      for (String key : keys) {
        expected.computeIfAbsent(key, _ -> new ArrayList<>()).add(sourceIndex);
      }
      cursors.add(createCursor(codec, keys, sourceIndex));
    }
    Collections.shuffle(cursors, random);

    List<Map.Entry<String, List<Integer>>> actual = new ArrayList<>();
    for (var merged = new MergedRecords(cursors); merged.nextKey(); ) {
      actual.add(Map.entry(new String(merged.copyKey(), ISO_8859_1), new ArrayList<>()));
      while (merged.nextValue()) {
        actual.getLast().getValue().add((int) merged.getValueBytes()[merged.getValueOffset()]);
      }
    }

    assertThat(actual).isEqualTo(List.copyOf(expected.entrySet()));
  }

  /** Each key's one value is {@code sourceIndex}. */
  private static RecordCursor createCursor(
      SegmentCodec codec, SortedSet<String> keys, int sourceIndex) throws IOException {
    var output = new ByteArrayOutputStream();
    var writer = new RecordWriter(codec, output::write, SegmentIdentity.SPILL);
    for (String key : keys) {
      writer.writeKey(padBytes(key.getBytes(ISO_8859_1)), 0, key.length(), sourceIndex);
      writer.writeValue(padBytes(new byte[] {(byte) sourceIndex}), 0, 1);
    }
    long length = writer.finishSpill(output::size).length();
    var input = new ByteArrayInputStream(output.toByteArray());
    return new RecordCursor(new BlockReader(codec, SegmentIdentity.SPILL, input, length));
  }

  private static byte[] padBytes(byte[] bytes) {
    return Arrays.copyOf(bytes, bytes.length + TaskMemory.PADDING_BYTES);
  }
}
