package dev.millrace.worker.disk;

import dev.millrace.protocol.message.DiskActivity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Reads the kernel's counters for the block device of a directory. */
record DeviceActivity(long major, long minor) {
  private static final Path STATISTICS_FILE = Path.of("/proc/diskstats");
  private static final int COMPLETED_READS_COLUMN = 3;
  private static final int COMPLETED_WRITES_COLUMN = 7;
  private static final int READ_SECTORS_COLUMN = 5;
  private static final int WRITTEN_SECTORS_COLUMN = 9;
  private static final int BUSY_MILLIS_COLUMN = 12;
  private static final int SECTOR_BYTES = 512;

  static DeviceActivity of(Path directory) throws IOException {
    long device = (Long) Files.getAttribute(directory, "unix:dev");
    // As major(3) and minor(3), for the 32 bits that Linux uses.
    return new DeviceActivity((device >> 8) & 0xfff, (device & 0xff) | ((device >> 12) & 0xfff00));
  }

  /** Returns the totals since the start of the system, or zeros if it has no such statistics. */
  DiskActivity readTotals() {
    try {
      return parseTotals(Files.readAllLines(STATISTICS_FILE));
    } catch (IOException _) {
      return DiskActivity.getDefaultInstance();
    }
  }

  /** Combines all devices if none has this number, as with overlayfs and Btrfs. */
  DiskActivity parseTotals(List<String> lines) {
    DiskActivity.Builder all = DiskActivity.newBuilder();
    for (String line : lines) {
      String[] columns = line.strip().split(" +", -1);
      IntToLongFunction counter = column -> Long.parseUnsignedLong(columns[column]);
      DiskActivity totals =
          DiskActivity.newBuilder()
              .setBusyMillis(counter.applyAsLong(BUSY_MILLIS_COLUMN))
              .setByteCount(
                  SECTOR_BYTES
                      * (counter.applyAsLong(READ_SECTORS_COLUMN)
                          + counter.applyAsLong(WRITTEN_SECTORS_COLUMN)))
              .setRequestCount(
                  counter.applyAsLong(COMPLETED_READS_COLUMN)
                      + counter.applyAsLong(COMPLETED_WRITES_COLUMN))
              .build();
      if (counter.applyAsLong(0) == major && counter.applyAsLong(1) == minor) {
        return totals;
      }
      all.setBusyMillis(Math.max(all.getBusyMillis(), totals.getBusyMillis()))
          .setByteCount(all.getByteCount() + totals.getByteCount())
          .setRequestCount(all.getRequestCount() + totals.getRequestCount());
    }
    return all.build();
  }
}
