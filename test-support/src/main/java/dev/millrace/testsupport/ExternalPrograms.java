package dev.millrace.testsupport;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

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

  /** Returns the Python with pyarrow that {@code .ci/run} installs, or else python3. */
  public static String assumePyarrow() throws IOException, InterruptedException {
    Path installed = Path.of(System.getProperty("user.home"), ".cache/millrace-pyarrow/bin/python");
    String python = Files.isExecutable(installed) ? installed.toString() : "python3";
    String script = "import importlib.util; assert importlib.util.find_spec('pyarrow')";
    assumeInstalled("pyarrow", new ProcessBuilder(python, "-c", script).start().waitFor() == 0);
    return python;
  }
}
