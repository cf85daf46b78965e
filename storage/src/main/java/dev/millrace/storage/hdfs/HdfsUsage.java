package dev.millrace.storage.hdfs;

import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUsage;
import java.io.IOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.Path;

/** Measures a directory after a write that HDFS may have refused for lack of room. */
final class HdfsUsage {
  private static final Pattern SPACE_QUOTA =
      Pattern.compile("DiskSpace quota of .* is exceeded: quota = (\\d+) B");

  /** The messages are the same when the DataNodes are full and when they are down. */
  private static final Pattern NO_DATANODE = Pattern.compile("could only be|DataNodes can store");

  private HdfsUsage() {}

  static Optional<StorageUsage> measureUsage(
      FileSystem fileSystem, StoragePath directory, String failure) throws IOException {
    Matcher quota = SPACE_QUOTA.matcher(failure);
    boolean isOverQuota = quota.find();
    if (!isOverQuota && !NO_DATANODE.matcher(failure).find()) {
      return Optional.empty();
    }
    long directoryBytes =
        fileSystem.getContentSummary(new Path(null, null, directory.path())).getSpaceConsumed();
    if (isOverQuota) {
      return Optional.of(new StorageUsage(directoryBytes, Long.parseLong(quota.group(1)), 0));
    }
    FsStatus status = fileSystem.getStatus();
    return status.getCapacity() == 0
        ? Optional.empty()
        : Optional.of(
            new StorageUsage(
                directoryBytes, status.getUsed() + status.getRemaining(), status.getRemaining()));
  }
}
