package dev.millrace.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares that a component of the value record is summed over the values of each key. If one
 * component has {@code @Sum}, {@link Min} or {@link Max}, all must. The engine then folds values
 * wherever it can, and {@code reduce} receives one value for each key.
 *
 * <p>The component is an {@code int}, a {@code long} or a {@code BigDecimal}, or an {@code
 * Optional} of one, whose sum is empty if every addend is. Sums are exact: only a final total
 * outside the range of its type fails the job, and a decimal sum has the largest scale of its
 * addends. Floating-point sums depend on their order, and are refused.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Sum {}
