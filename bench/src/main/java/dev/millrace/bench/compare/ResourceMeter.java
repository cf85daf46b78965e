package dev.millrace.bench.compare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Samples the CPU time and resident memory of an engine's process trees from Linux's {@code /proc}.
 * Pages that processes share count once for each process, which overstates Millrace's memory.
 */
final class ResourceMeter {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final double TICKS_PER_SECOND = 100;
  private static final long PAGE_BYTES = 4096;

  // Indexes into the fields of /proc/PID/stat that follow the command name.
  private static final int USER_TICKS_INDEX = 11;
  private static final int CHILD_SYSTEM_TICKS_INDEX = 14;
  private static final int RESIDENT_PAGES_INDEX = 21;

  record Usage(double cpuSeconds, long residentBytes) {}

  private final Engine engine;
  private final Usage initialUsage;
  private final Thread sampler;
  private volatile boolean isStopped;
  private Usage peakUsage;

  ResourceMeter(Engine engine) {
    this.engine = engine;
    initialUsage = readUsage();
    peakUsage = initialUsage;
    sampler =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  while (!isStopped) {
                    updatePeak();
                    LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
                  }
                });
  }

  /** Returns the CPU time and the peak memory since construction. */
  Usage stopSampling() throws InterruptedException {
    isStopped = true;
    LockSupport.unpark(sampler);
    sampler.join();
    updatePeak();
    return new Usage(peakUsage.cpuSeconds - initialUsage.cpuSeconds, peakUsage.residentBytes);
  }

  private void updatePeak() {
    Usage usage = readUsage();
    peakUsage =
        new Usage(
            Math.max(peakUsage.cpuSeconds, usage.cpuSeconds),
            Math.max(peakUsage.residentBytes, usage.residentBytes));
  }

  private Usage readUsage() {
    long ticks = 0;
    long pageCount = 0;
    for (ProcessHandle process :
        engine.getProcesses().stream()
            .flatMap(root -> Stream.concat(Stream.of(root), root.descendants()))
            .toList()) {
      String status;
      try {
        status = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
      } catch (IOException _) {
        continue; // The process has exited, and its parent now accounts for its CPU time.
      }
      String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
      for (int index = USER_TICKS_INDEX; index <= CHILD_SYSTEM_TICKS_INDEX; index++) {
        ticks += Long.parseLong(fields[index]);
      }
      pageCount += Long.parseLong(fields[RESIDENT_PAGES_INDEX]);
    }
    return new Usage(ticks / TICKS_PER_SECOND, pageCount * PAGE_BYTES);
  }
}
