package dev.millrace.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Sets the Parquet type of a {@code BigDecimal} component, or of an {@code Optional} or a {@code
 * List} of them, in place of {@code DECIMAL(38, 18)}. Values are never rounded: one that the type
 * cannot hold exactly fails the job. Text formats are not affected.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Decimal {
  /** The total number of digits, from 1 to 38. */
  int precision();

  /** The number of digits after the point, from 0 to {@link #precision}. */
  int scale();
}
