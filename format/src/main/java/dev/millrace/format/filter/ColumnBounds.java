package dev.millrace.format.filter;

import dev.millrace.format.vector.BatchColumn;
import org.jspecify.annotations.Nullable;

/**
 * What statistics prove about a column in some rows.
 *
 * @param limits null if unknown. Its row 0 is at most, and its row 1 at least, every value but NaN.
 */
public record ColumnBounds(
    @Nullable BatchColumn limits, boolean mayHaveNulls, boolean mayHaveValues, boolean mayHaveNan) {
  public static final ColumnBounds UNKNOWN = new ColumnBounds(null, true, true, true);
}
