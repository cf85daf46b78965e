package dev.millrace.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Requests a secondary sort for a job whose key is a record. Records are partitioned and grouped by
 * the named leading components, and each group's values arrive sorted by the remaining ones. Reduce
 * receives the group's first key, and its rows start with the named components only.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface GroupBy {
  /** The names of the key's leading components, in declaration order. */
  String[] value();
}
