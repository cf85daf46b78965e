package dev.millrace.engine.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.memory.TaskMemory;
import org.junit.jupiter.api.Test;

class RecordHasherTest {
  @Test
  void linearHashAcceptsOnlyTheCorrectSum() {
    long expected = hashLinearly('a', Long.MAX_VALUE, -3, 1) + hashLinearly('a', 2, 10, 1);
    long wrapped = Long.MIN_VALUE + 1;

    assertThat(expected)
        .isEqualTo(hashLinearly('a', wrapped, 7, 2))
        .isNotIn(
            hashLinearly('b', wrapped, 7, 2),
            hashLinearly('a', 1, 7, 2),
            hashLinearly('a', wrapped, 2, 7),
            hashLinearly('a', wrapped, 7, 1));
  }

  private static long hashLinearly(char key, long... components) {
    byte[] padded = new byte[1 + TaskMemory.PADDING_BYTES];
    padded[0] = (byte) key;
    var hasher = new RecordHasher();
    hasher.setKey(0, padded, 0, 1);
    return hasher.hashLinearly(components, 0, components.length);
  }
}
