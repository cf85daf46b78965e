package dev.millrace.runtime.bytecode;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Creates the dates that the JDK's methods of the same names do, without their divisions. */
public final class FastDates {
  private static final long SECONDS_PER_DAY = 86_400;
  private static final long MIN_SECOND = LocalDate.MIN.toEpochDay() * SECONDS_PER_DAY;
  private static final long END_SECOND = (LocalDate.MAX.toEpochDay() + 1) * SECONDS_PER_DAY;

  /** By epoch day, the result of {@link #computeFields}, or 0. Threads race to store one value. */
  private static final int[] FIELDS = new int[1 << 15];

  private FastDates() {}

  public static boolean hasDate(@Nullable Instant instant) {
    return instant != null
        && instant.getEpochSecond() >= MIN_SECOND
        && instant.getEpochSecond() < END_SECOND;
  }

  /** For {@link ZoneOffset#UTC}, and an {@code instant} for which {@link #hasDate} holds. */
  public static LocalDate ofInstant(Instant instant) {
    return ofEpochDay(Math.floorDiv(instant.getEpochSecond(), SECONDS_PER_DAY));
  }

  /** Allocates at one site, so that the JIT compiler can remove the result. */
  public static LocalDate ofEpochDay(long epochDay) {
    long fields = epochDay >= 0 && epochDay < FIELDS.length ? FIELDS[(int) epochDay] : 0;
    if (fields == 0) {
      fields = computeFields(epochDay);
    }
    return LocalDate.of((int) (fields >> 9), (int) fields >>> 5 & 15, (int) fields & 31);
  }

  private static long computeFields(long epochDay) {
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    long fields = (long) date.getYear() << 9 | date.getMonthValue() << 5 | date.getDayOfMonth();
    if (epochDay >= 0 && epochDay < FIELDS.length) {
      FIELDS[(int) epochDay] = (int) fields;
    }
    return fields;
  }
}
