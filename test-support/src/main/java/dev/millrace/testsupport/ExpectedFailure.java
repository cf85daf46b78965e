package dev.millrace.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug in docs/known-issues.md. The test runs, and fails the build
 * if it passes or if it fails for another reason.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The bug's name, as in {@code journal/bugs/NAME.md}. */
  String bug();

  /** Text that the message of the failure, or of one of its causes, must contain. */
  String message();
}
