package dev.millrace.format.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentHashTest {
  private static final int MAX_LENGTH = 200;

  @ParameterizedTest
  @ValueSource(bytes = {0, '0', -1})
  void differsForEveryLengthAndEveryFlippedBit(byte fillByte) {
    byte[] bytes = new byte[MAX_LENGTH + RecordBatch.PADDING_BYTES];
    Arrays.fill(bytes, fillByte);
    List<Long> hashes = new ArrayList<>();
    for (int length = 0; length <= MAX_LENGTH; length++) {
      hashes.add(ContentHash.hashBytes(bytes, 0, length));
      addFlippedHashes(bytes, length, 0, hashes);
    }
    assertThat(hashes.stream().distinct().count()).isEqualTo(hashes.size());
  }

  @Test
  void differsForEveryPairOfFlippedBits() {
    int length = 130;
    byte[] bytes = new byte[length + RecordBatch.PADDING_BYTES];
    List<Long> hashes = new ArrayList<>();
    for (int bitIndex = 0; bitIndex < 8 * length; bitIndex++) {
      flipBit(bytes, bitIndex);
      addFlippedHashes(bytes, length, bitIndex + 1, hashes);
      flipBit(bytes, bitIndex);
    }
    assertThat(hashes.stream().distinct().count()).isEqualTo(hashes.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 16, 32, 64})
  void differsWhenPartsAreExchanged(int partLength) {
    byte[] bytes = new byte[256 + RecordBatch.PADDING_BYTES];
    new Random(1).nextBytes(bytes);
    List<Long> hashes = new ArrayList<>(List.of(ContentHash.hashBytes(bytes, 0, 256)));
    for (int first = 0; first < 256; first += partLength) {
      for (int second = first + partLength; second < 256; second += partLength) {
        byte[] exchanged = bytes.clone();
        System.arraycopy(bytes, first, exchanged, second, partLength);
        System.arraycopy(bytes, second, exchanged, first, partLength);
        hashes.add(ContentHash.hashBytes(exchanged, 0, 256));
      }
    }
    assertThat(hashes).doesNotHaveDuplicates();
  }

  @Test
  void ignoresOffsetAndSurroundingBytes() {
    byte[] bytes = new byte[2 * MAX_LENGTH];
    new Random(2).nextBytes(bytes);
    for (int length = 0; length <= MAX_LENGTH; length++) {
      byte[] isolated = new byte[length + RecordBatch.PADDING_BYTES];
      System.arraycopy(bytes, 37, isolated, 0, length);
      assertThat(ContentHash.hashBytes(bytes, 37, length))
          .isEqualTo(ContentHash.hashBytes(isolated, 0, length));
    }
  }

  private static void addFlippedHashes(
      byte[] bytes, int length, int firstBitIndex, List<Long> hashes) {
    for (int bitIndex = firstBitIndex; bitIndex < 8 * length; bitIndex++) {
      flipBit(bytes, bitIndex);
      hashes.add(ContentHash.hashBytes(bytes, 0, length));
      flipBit(bytes, bitIndex);
    }
  }

  private static void flipBit(byte[] bytes, int bitIndex) {
    bytes[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
  }
}
