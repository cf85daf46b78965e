package dev.millrace.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.time.temporal.ChronoUnit;

/** Describes the column from which a record component is read, and to which it is written. */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Column {
  /** The column's name, such as {@code "@timestamp"}. The default is the component's name. */
  String value() default "";

  /**
   * Whether the whole input may lack the column of this {@code Optional} component. By default that
   * fails the job, because a misspelled name would be null in every row.
   */
  boolean mayBeAbsent() default false;

  /** Earlier names of the column, which are read in a file or JSON object that lacks its name. */
  String[] aliases() default {};

  /**
   * For an {@code Instant} that is stored as an integer, the unit in which it counts from 1970:
   * {@code SECONDS}, {@code MILLIS}, {@code MICROS} or {@code NANOS}. It applies only to input.
   */
  ChronoUnit epochUnit() default ChronoUnit.FOREVER;
}
