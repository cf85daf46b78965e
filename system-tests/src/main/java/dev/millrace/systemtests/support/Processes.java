package dev.millrace.systemtests.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;

/** Runs system utilities. */
public final class Processes {
  private Processes() {}

  /** Runs {@code command} and returns its output, or throws if its exit code is not 0. */
  public static String runCommand(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(List.of(command) + " exited with " + exitCode + ": " + output);
    }
    return output;
  }

  /** Sends {@code signal}, such as STOP, to those of {@code processes} that still exist. */
  public static void sendSignal(String signal, List<ProcessHandle> processes) throws IOException {
    StringBuilder script = new StringBuilder();
    for (ProcessHandle process : processes) {
      if (process.isAlive()) {
        script.append("kill -%s %d; ".formatted(signal, process.pid()));
      }
    }
    runCommand("sh", "-c", script + "true");
  }
}
