package dev.millrace.worker.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads how many requests the block device of a directory has completed. */
record DeviceActivity(long major, long minor) {
  private static final Path STATISTICS_FILE = Path.of("/proc/diskstats");
  private static final int COMPLETED_READS_COLUMN = 3;
  private static final int COMPLETED_WRITES_COLUMN = 7;

  static DeviceActivity of(Path directory) throws IOException {
    long device = (Long) Files.getAttribute(directory, "unix:dev");
    // As major(3) and minor(3), for the 32 bits that Linux uses.
    return new DeviceActivity((device >> 8) & 0xfff, (device & 0xff) | ((device >> 12) & 0xfff00));
  }

  /** Returns 0 on a system without these statistics. */
  long countCompletedRequests() {
    try {
      return countCompletedRequests(Files.readAllLines(STATISTICS_FILE));
    } catch (IOException _) {
      return 0;
    }
  }

  /** Sums all devices if none has this number, as with overlayfs and Btrfs. */
  long countCompletedRequests(List<String> lines) {
    long totalCount = 0;
    for (String line : lines) {
      String[] columns = line.strip().split(" +", -1);
      long count =
          Long.parseUnsignedLong(columns[COMPLETED_READS_COLUMN])
              + Long.parseUnsignedLong(columns[COMPLETED_WRITES_COLUMN]);
      if (Long.parseLong(columns[0]) == major && Long.parseLong(columns[1]) == minor) {
        return count;
      }
      totalCount += count;
    }
    return totalCount;
  }
}
