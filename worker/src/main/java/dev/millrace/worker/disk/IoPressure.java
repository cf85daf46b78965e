package dev.millrace.worker.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * Reads Linux's pressure stall information for I/O. Unlike a device's counters, it includes the
 * waits for a control group's throttle, behind which a saturated device looks idle.
 */
record IoPressure(Path file) {
  static final IoPressure OF_HOST = new IoPressure(Path.of("/proc/pressure/io"));

  /** Returns the total time in which some process was stalled, or 0 if the kernel omits it. */
  long readStallMillis() {
    try {
      String line = Files.readAllLines(file).getFirst();
      return TimeUnit.MICROSECONDS.toMillis(
          Long.parseLong(line.substring(line.lastIndexOf('=') + 1)));
    } catch (IOException _) {
      return 0;
    }
  }
}
