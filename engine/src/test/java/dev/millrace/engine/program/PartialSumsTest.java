package dev.millrace.engine.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PartialSumsTest {
  private static BigInteger toBigInteger(long low, long high) {
    return BigInteger.valueOf(high).shiftLeft(64).add(new BigInteger(Long.toUnsignedString(low)));
  }

  @Test
  void addsLikeBigInteger() {
    var random = new Random(1);
    byte[] bytes = new byte[PartialSums.MAX_COMPONENT_BYTES];
    for (int iteration = 0; iteration < 20_000; iteration++) {
      long[] totals = new long[2];
      BigInteger expected = BigInteger.ZERO;
      for (int count = 0; count < 2; count++) {
        BigInteger addend =
            toBigInteger(random.nextLong(), random.nextLong()).shiftRight(random.nextInt(1, 128));
        int end =
            PartialSums.writeComponent(
                bytes, 0, addend.longValue(), addend.shiftRight(64).longValue());
        assertThat(PartialSums.addValue(bytes, 0, totals)).isEqualTo(end);
        expected = expected.add(addend);
      }
      assertThat(toBigInteger(totals[0], totals[1])).isEqualTo(expected);
    }
  }
}
