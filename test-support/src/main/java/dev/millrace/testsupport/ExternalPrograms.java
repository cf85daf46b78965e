package dev.millrace.testsupport;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** The precondition of tests that need a program that {@code .ci/run} installs. */
public final class ExternalPrograms {
  private ExternalPrograms() {}

  /** Skips the test without the program, or fails it if {@code .ci/run} started the build. */
  public static void assumeInstalled(String programName, boolean isInstalled) {
    String message = programName + " is not installed";
    if (Boolean.parseBoolean(System.getenv("MILLRACE_TEST_PROGRAMS_REQUIRED"))) {
      assertTrue(isInstalled, message);
    }
    assumeTrue(isInstalled, message);
  }
}
