package dev.millrace.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Bounds the file to which a local cluster's node appends its stdout and stderr. It copies and
 * truncates the file, so that the open descriptors, which also receive JVM errors, stay valid.
 */
public final class LogRotation {
  /** Names the file. It is unset under systemd, whose journal has its own limit. */
  public static final String LOG_FILE_VARIABLE = "MILLRACE_LOG_FILE";

  private static final long MAX_LOG_BYTES = 8 << 20;
  private static final long CHECK_INTERVAL_SECONDS = 10;

  private LogRotation() {}

  public static void startIfConfigured() {
    String file = System.getenv(LOG_FILE_VARIABLE);
    if (file != null) {
      var _ =
          Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())
              .scheduleWithFixedDelay(
                  () -> rotateIfLarger(Path.of(file), MAX_LOG_BYTES),
                  CHECK_INTERVAL_SECONDS,
                  CHECK_INTERVAL_SECONDS,
                  TimeUnit.SECONDS);
    }
  }

  static void rotateIfLarger(Path file, long maxBytes) {
    try {
      if (Files.size(file) > maxBytes) {
        Files.copy(file, Path.of(file + ".1"), StandardCopyOption.REPLACE_EXISTING);
        Files.write(file, new byte[0]);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(LogRotation.class).warn("Cannot rotate {}: {}", file, e.toString());
    }
  }
}
