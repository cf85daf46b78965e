package dev.millrace.format.vector;

import org.jspecify.annotations.Nullable;

/**
 * The values of one column in a batch, each as a word, which {@link BatchColumn#tryFillVector}
 * supplies. The word of a null is undefined. By the field's kind, a word is:
 *
 * <ul>
 *   <li>{@code INT}, {@code LONG}: the value, which is within the range of its type
 *   <li>{@code DOUBLE}: its bits
 *   <li>{@code BOOLEAN}: 0 or 1
 *   <li>{@code DECIMAL}: the unscaled value, for the scale {@link #parameter}, from 0 to {@link
 *       #MAX_SCALE}
 *   <li>{@code INSTANT}: a count of units of {@link #parameter} nanoseconds since the epoch, whose
 *       product fits in a long
 *   <li>{@code DATE}: the epoch day
 *   <li>{@code TEXT}: the {@code ByteRange} of an entry of {@link #dictionary}
 * </ul>
 */
public final class ColumnVector {
  /** Also a mask, from which the JIT compiler learns the range of a scale. */
  public static final int MAX_SCALE = 63;

  /** An array that {@link #words} may refer to, for a column that converts its values. */
  public final long[] buffer = new long[RowVectors.MAX_ROW_COUNT];

  public long[] words = buffer;

  /** Null if no value is null. */
  public boolean @Nullable [] nulls;

  public int parameter;
  public @Nullable TextDictionary dictionary;
}
