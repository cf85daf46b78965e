package dev.millrace.runtime.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.pipe.ByteBlock;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes values in protocol 3 of Python's pickle format, whose reader is native code. */
final class PickleWriter {
  private static final String PROTOCOL_3 = "\u0080\3";
  private static final char STOP = '.';
  private static final char MARK = '(';
  private static final char POP = '0';
  private static final char GLOBAL = 'c';
  private static final char REDUCE = 'R';
  private static final char LONG_BINPUT = 'r';
  private static final char LONG_BINGET = 'j';
  private static final char NONE = 'N';
  private static final char NEWTRUE = 0x88;
  private static final char NEWFALSE = 0x89;
  private static final char BININT = 'J';
  private static final char LONG4 = 0x8b;
  private static final char BINFLOAT = 'G';
  private static final char BINUNICODE = 'X';
  private static final char BINBYTES = 'B';
  private static final char TUPLE = 't';
  private static final char LIST = 'l';
  private static final char DICT = 'd';

  /** The first entries of the memo, as module and name. The column names follow them. */
  private static final List<String> GLOBALS =
      List.of("decimal\nDecimal", "datetime\ndate", "datetime\ndatetime", "millrace_context\nUTC");

  private static final int DECIMAL_CLASS = 0;
  private static final int DATE_CLASS = 1;
  private static final int DATETIME_CLASS = 2;
  private static final int UTC_ZONE = 3;

  private final ByteBlock output = new ByteBlock();

  private final List<String> globals;

  /** Without {@code hasObjects}, it writes only bytes, and Python imports no module for them. */
  PickleWriter(boolean hasObjects) {
    globals = hasObjects ? GLOBALS : List.of();
  }

  /** Starts a new pickle, whose value is the list of all that is then written. */
  void startList(List<String> columnNames) {
    output.clear();
    PROTOCOL_3.chars().forEach(output::appendByte);
    int memoIndex = 0;
    for (String global : globals) {
      (GLOBAL + global + "\n").chars().forEach(output::appendByte);
      moveToMemo(memoIndex++);
    }
    for (String name : columnNames) {
      writeValue(name);
      moveToMemo(memoIndex++);
    }
    startCollection();
  }

  ByteBlock finishList() {
    output.appendByte(LIST);
    output.appendByte(STOP);
    return output;
  }

  int getLength() {
    return output.getLength();
  }

  /** Removes what was written since {@link #getLength} returned {@code length}. */
  void truncate(int length) {
    output.truncate(length);
  }

  boolean isFull() {
    return output.isFull();
  }

  void writeTuple(List<@Nullable Object> values) {
    startCollection();
    try {
      values.forEach(this::writeValue);
    } catch (IllegalArgumentException e) {
      throw new TaskFailure(TaskFailure.Kind.USER_CODE, "Cannot call reduce: " + e.getMessage(), e);
    }
    finishTuple();
  }

  void finishTuple() {
    output.appendByte(TUPLE);
  }

  void writeBytes(byte[] bytes, int offset, int length) {
    writeBytes(BINBYTES, bytes, offset, offset + length);
  }

  void startCollection() {
    output.appendByte(MARK);
  }

  /** Ends a collection of alternating keys and values. */
  void finishDict() {
    output.appendByte(DICT);
  }

  void writeColumnName(int columnIndex) {
    writeFromMemo(GLOBALS.size() + columnIndex);
  }

  void writeLong(long value) {
    if ((int) value == value) {
      output.appendByte(BININT);
      output.appendInt((int) value);
    } else {
      output.appendByte(LONG4);
      output.appendInt(Long.BYTES);
      output.appendLong(value);
    }
  }

  /**
   * Writes a String or any result of {@code Column.getObject}.
   *
   * @throws IllegalArgumentException if Python's type cannot hold the value exactly
   */
  void writeValue(@Nullable Object value) {
    switch (value) {
      case null -> output.appendByte(NONE);
      case Text text ->
          writeBytes(
              BINUNICODE,
              TextAccess.getBytes(text),
              TextAccess.getStart(text),
              TextAccess.getEnd(text));
      case Long number -> writeLong(number);
      case String string -> writeBytes(BINUNICODE, string.getBytes(UTF_8));
      case byte[] bytes -> writeBytes(BINBYTES, bytes);
      case Boolean flag -> output.appendByte(flag ? NEWTRUE : NEWFALSE);
      case Double number -> writeDouble(number);
      case BigInteger number -> writeBigInteger(number);
      case BigDecimal number -> writeDecimal(number);
      case Instant instant -> writeInstant(instant);
      case LocalDate date -> writeDate(date);
      case List<?> elements -> {
        startCollection();
        elements.forEach(this::writeValue);
        output.appendByte(LIST);
      }
      case Map<?, ?> members -> {
        startCollection();
        members.forEach(
            (name, member) -> {
              writeValue(name);
              writeValue(member);
            });
        finishDict();
      }
      default -> throw new IllegalArgumentException("Python has no type for " + value.getClass());
    }
  }

  private void writeDouble(double number) {
    output.appendByte(BINFLOAT);
    output.appendLong(Long.reverseBytes(Double.doubleToRawLongBits(number)));
  }

  private void writeBigInteger(BigInteger number) {
    byte[] bigEndian = number.toByteArray();
    output.appendByte(LONG4);
    output.appendInt(bigEndian.length);
    for (int index = bigEndian.length - 1; index >= 0; index--) {
      output.appendByte(bigEndian[index]);
    }
  }

  private void writeDecimal(BigDecimal number) {
    startCall(DECIMAL_CLASS);
    writeValue(number.toString());
    finishCall();
  }

  private void writeDate(LocalDate date) {
    startDateCall(DATE_CLASS, date, 0);
    finishCall();
  }

  private void writeInstant(Instant instant) {
    LocalDateTime time = LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
    int nanos = time.get(ChronoField.NANO_OF_SECOND);
    if (nanos % 1000 != 0) {
      throw new IllegalArgumentException("a Python datetime has no nanoseconds: " + instant);
    }
    startDateCall(DATETIME_CLASS, time.toLocalDate(), 6);
    output.appendByte(time.getHour());
    output.appendByte(time.getMinute());
    output.appendInt(Integer.reverseBytes(time.getSecond() << 24 | nanos / 1000));
    writeFromMemo(UTC_ZONE);
    finishCall();
  }

  /** Starts the big-endian state that Python itself pickles, which {@code timeBytes} complete. */
  private void startDateCall(int classIndex, LocalDate date, int timeBytes) {
    if (date.getYear() < 1 || date.getYear() > 9999) {
      throw new IllegalArgumentException("a Python date has no year " + date.getYear());
    }
    startCall(classIndex);
    output.appendByte(BINBYTES);
    output.appendInt(Integer.BYTES + timeBytes);
    int state = date.getYear() << 16 | date.getMonthValue() << 8 | date.getDayOfMonth();
    output.appendInt(Integer.reverseBytes(state));
  }

  private void startCall(int classIndex) {
    writeFromMemo(classIndex);
    startCollection();
  }

  private void finishCall() {
    output.appendByte(TUPLE);
    output.appendByte(REDUCE);
  }

  private void writeBytes(char opcode, byte[] bytes) {
    writeBytes(opcode, bytes, 0, bytes.length);
  }

  private void writeBytes(char opcode, byte[] bytes, int start, int end) {
    output.appendByte(opcode);
    output.appendInt(end - start);
    output.appendBytes(bytes, start, end);
  }

  private void moveToMemo(int memoIndex) {
    output.appendByte(LONG_BINPUT);
    output.appendInt(memoIndex);
    output.appendByte(POP);
  }

  private void writeFromMemo(int memoIndex) {
    output.appendByte(LONG_BINGET);
    output.appendInt(memoIndex);
  }
}
