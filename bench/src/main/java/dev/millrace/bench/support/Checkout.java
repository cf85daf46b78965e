package dev.millrace.bench.support;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** The checkout that {@code bench/run} belongs to. */
public final class Checkout {
  private Checkout() {}

  public static Path resolvePath(String relativePath) {
    return Path.of(System.getProperty("millrace.checkout", ".")).resolve(relativePath);
  }

  /** Runs {@code command} and returns its stdout; fails unless it exits with 0. */
  public static String runCommand(List<String> command, Redirect errorOutput)
      throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectError(errorOutput).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          command
              + " exited with "
              + process.exitValue()
              + " (stderr: "
              + errorOutput
              + "): "
              + output);
    }
    return output;
  }
}
