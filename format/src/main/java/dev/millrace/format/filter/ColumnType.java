package dev.millrace.format.filter;

import java.math.BigDecimal;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a file stores a column that a predicate reads.
 *
 * @param units null unless the values are stored as signed integers
 */
public record ColumnType(Kind kind, @Nullable Units units) {
  /** Decides which literals a column admits, and which getter supplies its values. */
  public enum Kind {
    /** A cell, a JSON value or a directory's value. */
    UNTYPED,
    STRING,
    /** An integer or a decimal. */
    NUMBER,
    FLOAT,
    DOUBLE,
    BOOLEAN,
    /** Also a date. */
    TIMESTAMP,
    TIME,
    UUID,
    NESTED
  }

  /**
   * The stored form of a column of numbers or timestamps.
   *
   * @param size the number, or the seconds since the epoch, for which 1 is stored
   * @param values returns the stored integers of the current batch, by row
   */
  public record Units(BigDecimal size, Supplier<long[]> values, BooleanSupplier hasNulls) {}

  public static ColumnType of(Kind kind) {
    return new ColumnType(kind, null);
  }
}
