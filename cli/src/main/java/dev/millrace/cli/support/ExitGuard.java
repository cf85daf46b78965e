package dev.millrace.cli.support;

import java.io.PrintStream;
import java.util.Arrays;

/**
 * Makes this process fail if a job's code ends it while the guard is open. Watchdog processes
 * delete what the interrupted shutdown hooks leave.
 */
public final class ExitGuard implements AutoCloseable {
  private final PrintStream standardError = System.err;
  private volatile boolean isClosed;

  private ExitGuard() {}

  public static ExitGuard installHook() {
    var guard = new ExitGuard();
    Runtime.getRuntime().addShutdownHook(new Thread(guard::checkShutdown));
    return guard;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void checkShutdown() {
    if (!isClosed && !isHandlingSignal()) {
      standardError.println("millrace: the job called System.exit");
      Runtime.getRuntime().halt(ExitCode.FAILED.getValue());
    }
  }

  private static boolean isHandlingSignal() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getClassName().startsWith("java.lang.Terminator"));
  }
}
