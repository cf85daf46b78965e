package dev.millrace.runtime.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Random;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionTransformTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "int; bucket[7] truncate[10]",
        "long; bucket[7] truncate[10]",
        "date; bucket[7] day month year",
        "timestamptz; bucket[7] hour day month year",
        "decimal(20, 2); bucket[7] truncate[50]",
        "string; bucket[7] truncate[2]",
        "binary; bucket[7] truncate[2]"
      })
  void agreesWithIcebergsLibrary(String type, String transforms) {
    var random = new Random(1);
    for (String name : transforms.split(" ", -1)) {
      @SuppressWarnings("unchecked") // The library returns a transform of unknown types.
      var reference = (Transform<Object, Object>) Transforms.fromString(name);
      for (int index = 0; index < 500; index++) {
        Object value = generateValue(type, random);
        assertThat(PartitionTransform.parse(name, 0, type).transformValue(toInternal(value)))
            .as("%s of %s", name, value)
            .isEqualTo(toInternal(reference.bind(Types.fromPrimitiveString(type)).apply(value)));
      }
    }
  }

  private static Object generateValue(String type, Random random) {
    long number = random.nextLong() >> random.nextInt(64);
    var bytes = new byte[random.nextInt(5)];
    random.nextBytes(bytes);
    return switch (type) {
      case "int" -> Integer.valueOf((int) number);
      case "long" -> Long.valueOf(number);
      case "date" -> Integer.valueOf((int) (number % 100_000));
      case "timestamptz" -> Long.valueOf(number >> 10);
      case "string" -> "\uD83D\uDE00é".repeat(bytes.length % 2) + "abcd".substring(bytes.length);
      case "binary" -> ByteBuffer.wrap(bytes);
      default -> BigDecimal.valueOf(number, 2);
    };
  }

  private static Object toInternal(Object value) {
    return switch (value) {
      case Integer number -> Long.valueOf(number);
      case ByteBuffer bytes -> HexFormat.of().formatHex(ByteBuffers.toByteArray(bytes));
      case CharSequence text -> text.toString();
      default -> value;
    };
  }
}
