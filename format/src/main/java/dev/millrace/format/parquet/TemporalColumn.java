package dev.millrace.format.parquet;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.vector.ColumnVector;
import dev.millrace.format.vector.TextSpellings;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Timestamps and dates. A timestamp without a time zone is read as UTC. */
final class TemporalColumn extends ValueColumn {
  enum Unit {
    DAYS,
    MILLIS,
    MICROS,
    NANOS,
    /** The nanoseconds of the day in eight bytes, then the Julian day in four. */
    INT96
  }

  private static final long SECONDS_PER_DAY = 86_400;
  private static final long JULIAN_EPOCH_DAY = 2_440_588;

  /** From this day on, the hybrid calendar equals the Gregorian. */
  private static final LocalDate FIRST_GREGORIAN_DATE = LocalDate.of(1582, 10, 15);

  /** Before this day, writers of the hybrid calendar also used other time zone offsets. */
  private static final LocalDate FIRST_STANDARD_TIME_DATE = LocalDate.of(1900, 1, 1);

  private final Unit unit;
  private final long nanosPerUnit;

  private long minEpochSecond = Long.MIN_VALUE;

  /** Whether a value is a date, rather than a timestamp. */
  private boolean isDate;

  TemporalColumn(String name, LeafReader reader, Unit unit) {
    super(name, reader);
    this.unit = unit;
    nanosPerUnit = unit == Unit.MILLIS ? 1_000_000 : 1_000;

    isDate = unit == Unit.DAYS;
  }

  void promoteToTimestamp() {
    isDate = false;
  }

  /** Returns the seconds for which 1 is stored, or null if values need more than scaling. */
  @Nullable BigDecimal findUnitSeconds() {
    return minEpochSecond != Long.MIN_VALUE
        ? null
        : switch (unit) {
          case DAYS -> BigDecimal.valueOf(SECONDS_PER_DAY);
          case MILLIS -> BigDecimal.valueOf(1, 3);
          case MICROS -> BigDecimal.valueOf(1, 6);
          case NANOS -> BigDecimal.valueOf(1, 9);
          case INT96 -> null;
        };
  }

  /** Makes a bad record of each value that {@code calendar} may have shifted. */
  void applyCalendar(WriterCalendar calendar) {
    if (unit == Unit.INT96 ? calendar.isInt96Hybrid() : calendar.isHybrid()) {
      minEpochSecond =
          (unit == Unit.DAYS ? FIRST_GREGORIAN_DATE : FIRST_STANDARD_TIME_DATE).toEpochDay()
              * SECONDS_PER_DAY;
    }
  }

  @Override
  void observeText() {
    getSpellings().observeStoredValue(isDate ? TextSpellings.DATE : TextSpellings.TIMESTAMP);
  }

  @Override
  Object readValue(int row) {
    return isDate ? getDate(row) : getInstant(row);
  }

  @Override
  public boolean tryFillVector(DataType.Kind kind, int rowCount, ColumnVector vector) {
    if (unit == Unit.INT96
        || kind != (unit == Unit.DAYS ? DataType.Kind.DATE : DataType.Kind.INSTANT)) {
      return false;
    }
    vector.parameter = unit == Unit.NANOS ? 1 : (int) nanosPerUnit;
    // A hybrid calendar agrees with the Gregorian from the epoch on.
    int bitCount = Math.min(Long.SIZE - 2, Long.numberOfLeadingZeros(vector.parameter) - 1);
    return reader.fitsBits(rowCount, bitCount, minEpochSecond == Long.MIN_VALUE)
        && reader.fillVector(vector);
  }

  @Override
  public Instant getInstant(int row) {
    long value = readBits(row);
    long seconds;
    long nanos;
    // Constant divisors compile to multiplications, and the JIT can remove a single allocation.
    if (unit == Unit.MICROS) {
      seconds = value / 1_000_000;
      nanos = value % 1_000_000 * 1_000;
    } else if (unit == Unit.MILLIS) {
      seconds = value / 1_000;
      nanos = value % 1_000 * 1_000_000;
    } else if (unit == Unit.INT96) {
      int start = ByteRange.getStart(value);
      int julianDay = (int) Bytes.readPaddedWord(reader.bytes, start + Long.BYTES);
      if (julianDay < 0) {
        throw createValueError(
            "the INT96 timestamp has a negative Julian day, as Spark writes when a year overflows");
      }
      seconds = (julianDay - JULIAN_EPOCH_DAY) * SECONDS_PER_DAY;
      nanos = Bytes.readWord(reader.bytes, start);
    } else {
      seconds = unit == Unit.DAYS ? value * SECONDS_PER_DAY : 0;
      nanos = unit == Unit.DAYS ? 0 : value;
    }
    Instant instant = Instant.ofEpochSecond(seconds, nanos);
    checkCalendar(instant.getEpochSecond());
    return instant;
  }

  @Override
  public LocalDate getDate(int row) {
    if (unit == Unit.DAYS) {
      long epochDay = readBits(row);
      checkCalendar(epochDay * SECONDS_PER_DAY);
      return LocalDate.ofEpochDay(epochDay);
    }
    Instant instant = getInstant(row);
    if (instant.getNano() != 0 || instant.getEpochSecond() % SECONDS_PER_DAY != 0) {
      throw createInexactError(row, "a date");
    }
    return LocalDate.ofInstant(instant, ZoneOffset.UTC);
  }

  private void checkCalendar(long epochSecond) {
    if (epochSecond < minEpochSecond) {
      throw createValueError(
          "a value before %s is in the Julian calendar of Spark 2 or Hive; rewrite the file with Spark 3.1 or later"
              .formatted(LocalDate.ofEpochDay(minEpochSecond / SECONDS_PER_DAY)));
    }
  }
}
