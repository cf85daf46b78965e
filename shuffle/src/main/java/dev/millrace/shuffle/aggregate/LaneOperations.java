package dev.millrace.shuffle.aggregate;

import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.Encoders;
import dev.millrace.format.encoding.Lanes;
import dev.millrace.format.encoding.RowBuffer;
import dev.millrace.format.record.Aggregates.Operator;
import dev.millrace.format.record.RecordBatch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;

/**
 * The steps of a generated {@link LaneFolder} for one column. A fold takes the state at {@code
 * states[offset]} and the value at {@code lanes[index]}. If the result does not fit, it changes
 * neither and returns false. No branch of its usual case depends on which is greater.
 */
final class LaneOperations {
  static final long SCALE_MASK = (1L << Lanes.SCALE_BITS) - 1;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

  private LaneOperations() {}

  static BigInteger toBigInteger(long high, long low) {
    return new BigInteger(ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
  }

  static boolean tryAddLong(long[] states, int offset, long[] lanes, int index) {
    long state = states[offset];
    long value = lanes[index];
    long sum = state + value;
    if (((state ^ sum) & (value ^ sum)) < 0) {
      return false;
    }
    states[offset] = sum;
    return true;
  }

  static boolean tryMinimizeLong(long[] states, int offset, long[] lanes, int index) {
    states[offset] = Math.min(states[offset], lanes[index]);
    return true;
  }

  static boolean tryMaximizeLong(long[] states, int offset, long[] lanes, int index) {
    states[offset] = Math.max(states[offset], lanes[index]);
    return true;
  }

  static boolean tryMinimizeInstant(long[] states, int offset, long[] lanes, int index) {
    return selectInstant(states, offset, lanes[index], lanes[index + 1], -1);
  }

  static boolean tryMaximizeInstant(long[] states, int offset, long[] lanes, int index) {
    return selectInstant(states, offset, lanes[index], lanes[index + 1], 0);
  }

  /** Keeps the later instant or, if {@code inversion} is -1, the earlier one. */
  private static boolean selectInstant(
      long[] states, int offset, long seconds, long nanos, long inversion) {
    long stateSeconds = states[offset];
    long stateNanos = states[offset + 1];
    // An instant's seconds have 56 bits, so their difference cannot overflow.
    long mask = ((stateSeconds - seconds + ((stateNanos - nanos) >> 63)) >> 63) ^ inversion;
    states[offset] = stateSeconds ^ ((stateSeconds ^ seconds) & mask);
    states[offset + 1] = stateNanos ^ ((stateNanos ^ nanos) & mask);
    return true;
  }

  static boolean tryAddDecimal(long[] states, int offset, long[] lanes, int index) {
    long stateHead = states[offset + 1];
    long head = lanes[index + 1];
    long low = lanes[index];
    long stateLow = states[offset];
    // The usual addend has the state's scale, no high bits and no carry.
    if (head == (stateHead & SCALE_MASK) && Long.compareUnsigned(stateLow + low, low) >= 0) {
      states[offset] = stateLow + low;
      return true;
    }
    return (byte) (stateHead ^ head) == 0
        ? tryAddAligned(states, offset, stateLow, stateHead, low, head)
        : tryFoldUnaligned(Operator.SUM, states, offset, low, head);
  }

  private static boolean tryAddAligned(
      long[] states, int offset, long stateLow, long stateHead, long low, long head) {
    long sumLow = stateLow + low;
    long carry = ((stateLow & low) | ((stateLow | low) & ~sumLow)) >>> 63;
    long sumHead = stateHead + (head & ~SCALE_MASK) + (carry << Lanes.SCALE_BITS);
    if (((stateHead ^ sumHead) & (head ^ sumHead)) < 0) {
      return false;
    }
    states[offset] = sumLow;
    states[offset + 1] = sumHead;
    return true;
  }

  static boolean tryMinimizeDecimal(long[] states, int offset, long[] lanes, int index) {
    if (states[offset + 1] != lanes[index + 1]) {
      return tryFoldUnaligned(Operator.MIN, states, offset, lanes[index], lanes[index + 1]);
    }
    long state = states[offset] ^ Long.MIN_VALUE;
    states[offset] = Math.min(state, lanes[index] ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
    return true;
  }

  static boolean tryMaximizeDecimal(long[] states, int offset, long[] lanes, int index) {
    if (states[offset + 1] != lanes[index + 1]) {
      return tryFoldUnaligned(Operator.MAX, states, offset, lanes[index], lanes[index + 1]);
    }
    long state = states[offset] ^ Long.MIN_VALUE;
    states[offset] = Math.max(state, lanes[index] ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
    return true;
  }

  /** Folds decimals of any scales and signs. Of equal extremes, the larger scale wins. */
  private static boolean tryFoldUnaligned(
      Operator operator, long[] states, int offset, long valueLow, long valueHead) {
    long stateLow = states[offset];
    long stateHead = states[offset + 1];
    long low = valueLow;
    long head = valueHead;
    int scaleIncrease = (byte) head - (byte) stateHead;
    if (scaleIncrease > 0) {
      if (!canRescale(stateLow, stateHead, scaleIncrease)) {
        return false;
      }
      stateHead = rescaleHead(stateLow, scaleIncrease, head);
      stateLow *= POWERS_OF_TEN[scaleIncrease];
    } else if (scaleIncrease < 0) {
      if (!canRescale(low, head, -scaleIncrease)) {
        return false;
      }
      head = rescaleHead(low, -scaleIncrease, stateHead);
      low *= POWERS_OF_TEN[-scaleIncrease];
    }
    if (operator == Operator.SUM) {
      return tryAddAligned(states, offset, stateLow, stateHead, low, head);
    }
    int order =
        head == stateHead ? Long.compareUnsigned(low, stateLow) : Long.compare(head, stateHead);
    if (order == 0 ? scaleIncrease > 0 : (operator == Operator.MIN) == (order < 0)) {
      states[offset] = valueLow;
      states[offset + 1] = valueHead;
    }
    return true;
  }

  private static boolean canRescale(long low, long head, int digitCount) {
    if (head >> Lanes.SCALE_BITS != low >> 63 || digitCount >= POWERS_OF_TEN.length) {
      return false;
    }
    long high = Math.multiplyHigh(low, POWERS_OF_TEN[digitCount]);
    return high << Lanes.SCALE_BITS >> Lanes.SCALE_BITS == high;
  }

  /** Returns the head of {@code low * 10^digitCount}, with the scale of {@code otherHead}. */
  private static long rescaleHead(long low, int digitCount, long otherHead) {
    return Lanes.toHead(Math.multiplyHigh(low, POWERS_OF_TEN[digitCount]), (byte) otherHead);
  }

  static int encodeVarint(long[] states, int offset, RecordBatch target, int position) {
    return Encoders.writeVarint(states[offset], target, position);
  }

  static int encodeLong(long[] states, int offset, RecordBatch target, int position) {
    return Encoders.writeLong(states[offset], target, position);
  }

  static int encodeDouble(long[] states, int offset, RecordBatch target, int position) {
    return Encoders.writeDouble(Lanes.toDouble(states[offset]), target, position);
  }

  static int encodeInstant(long[] states, int offset, RecordBatch target, int position) {
    return encodeLong(states, offset + 1, target, encodeLong(states, offset, target, position));
  }

  static int encodeDecimal(long[] states, int offset, RecordBatch target, int position) {
    long low = states[offset];
    long head = states[offset + 1];
    long high = head >> Lanes.SCALE_BITS;
    return high == low >> 63
        ? Encoders.writeCompactDecimal(low, (byte) head, target, position)
        : Encoders.writeDecimal(
            new BigDecimal(toBigInteger(high, low), (byte) head), target, position);
  }

  static void appendDecimal(long low, long head, RowBuffer row) {
    long high = head >> Lanes.SCALE_BITS;
    if (high == low >> 63) {
      row.appendDecimal(low, (byte) head);
    } else {
      row.appendToken(new BigDecimal(toBigInteger(high, low), (byte) head).toPlainString());
    }
  }

  static boolean tryDecodeVarint(Decoder decoder, long[] lanes, int index) {
    return decoder.tryReadVarint(lanes, index);
  }

  static boolean tryDecodeDouble(Decoder decoder, long[] lanes, int index) {
    Lanes.storeDouble(decoder.readDouble(), lanes, index);
    return true;
  }

  static boolean tryDecodeInstant(Decoder decoder, long[] lanes, int index) {
    lanes[index] = decoder.readLong();
    lanes[index + 1] = decoder.readLong();
    return true;
  }

  static boolean tryDecodeDecimal(Decoder decoder, long[] lanes, int index) {
    int scale = (int) decoder.readLong();
    long unscaled = decoder.readCompactUnscaled();
    int end =
        unscaled == Encoders.NOT_COMPACT
            ? Lanes.storeDecimal(decoder.readWideDecimal(scale), lanes, index)
            : Lanes.storeCompactDecimal(unscaled, scale, lanes, index);
    return end != Lanes.DOES_NOT_FIT;
  }
}
