package dev.millrace.worker.executor;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Tells whether this machine's link or disks are slow enough to repay the compression of shuffled
 * data (journal/decisions/shuffle-compression.md). Thread-safe.
 */
final class BandwidthMonitor {
  /** Zstandard takes about 10 ns for each byte that it saves, which is as long as this rate. */
  private static final double BREAK_EVEN_BYTES_PER_SECOND = 100e6;

  /** A shorter fetch measures latency. */
  private static final long MIN_FETCH_BYTES = 8 << 20;

  private static final double MAX_IO_WAIT_SHARE = 0.1;
  private static final long SAMPLE_INTERVAL_NANOS = 500_000_000;

  private final Path statFile;
  private final LongSupplier nanoClock;

  private long sampleNanos;
  private long busyTicks;
  private long ioWaitTicks;
  private boolean isWaitingForDisks;

  /** For one slot. Each fetch has as much weight as all earlier estimates. */
  private double secondsPerByte;

  /** Creates a monitor of the machine whose /proc and /sys are in {@code root}. */
  BandwidthMonitor(Path root, int processorCount, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    statFile = root.resolve("proc/stat");
    long linkMegabits = readLinkMegabits(root.resolve("sys/class/net"));
    secondsPerByte = linkMegabits > 0 ? processorCount * 8e-6 / linkMegabits : 0;
    sampleProcessors();
    isWaitingForDisks = false; // The first sample covers the time since the machine started.
  }

  /** Records that one slot's transfers were in progress for {@code activeNanos}. */
  synchronized void recordFetch(long byteCount, long activeNanos) {
    if (byteCount >= MIN_FETCH_BYTES) {
      secondsPerByte = (secondsPerByte + activeNanos * 1e-9 / byteCount) / 2;
    }
  }

  synchronized boolean isBandwidthScarce() {
    if (nanoClock.getAsLong() - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleProcessors();
    }
    return isWaitingForDisks || secondsPerByte * BREAK_EVEN_BYTES_PER_SECOND > 1;
  }

  /** The kernel counts I/O wait while a processor is idle and a thread waits for a disk. */
  private void sampleProcessors() {
    sampleNanos = nanoClock.getAsLong();
    try (Stream<String> lines = Files.lines(statFile)) {
      // The line is: cpu user nice system idle iowait ...
      String[] fields = lines.findFirst().orElse("").split(" +", -1);
      long newBusyTicks = Arrays.stream(fields, 1, 4).mapToLong(Long::parseLong).sum();
      long newIoWaitTicks = Long.parseLong(fields[5]);
      long waitedTicks = newIoWaitTicks - ioWaitTicks;
      isWaitingForDisks =
          waitedTicks > MAX_IO_WAIT_SHARE * (newBusyTicks - busyTicks + waitedTicks);
      busyTicks = newBusyTicks;
      ioWaitTicks = newIoWaitTicks;
    } catch (IOException
        | UncheckedIOException
        | NumberFormatException
        | IndexOutOfBoundsException _) {
      isWaitingForDisks = true; // Compressing in vain costs less than saturating a disk.
    }
  }

  /** Returns the total speed of the network devices that state one, as few virtual ones do. */
  private static long readLinkMegabits(Path interfaceDirectory) {
    try (Stream<Path> interfaces = Files.list(interfaceDirectory)) {
      return interfaces
          .filter(directory -> Files.exists(directory.resolve("device")))
          .mapToLong(directory -> readSpeed(directory.resolve("speed")))
          .sum();
    } catch (IOException | UncheckedIOException _) {
      return 0;
    }
  }

  private static long readSpeed(Path file) {
    try {
      return Math.max(0, Long.parseLong(Files.readString(file).strip()));
    } catch (IOException | NumberFormatException _) {
      return 0;
    }
  }
}
