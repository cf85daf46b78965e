package dev.millrace.storage.hdfs;

import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUsage;
import java.io.IOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.Path;

/** Measures a directory after a write that HDFS may have refused for lack of room. */
final class HdfsUsage {
  private static final Pattern SPACE_QUOTA =
      Pattern.compile("DiskSpace quota of (.*) is exceeded: quota = (\\d+) B");
  private static final Pattern NAME_QUOTA =
      Pattern.compile("NameSpace quota .* is exceeded: quota=(\\d+) file count");

  /** This message rounds the quota, which therefore counts as unknown. */
  private static final Pattern STORAGE_TYPE_QUOTA =
      Pattern.compile("Quota by storage type : \\w+ on path : (.*) is exceeded");

  /** The messages are the same when the DataNodes are full and when they are down. */
  private static final Pattern NO_DATANODE = Pattern.compile("could only be|DataNodes can store");

  private HdfsUsage() {}

  static Optional<StorageUsage> measureUsage(
      FileSystem fileSystem, StoragePath directory, String failure) throws IOException {
    Matcher spaceQuota = SPACE_QUOTA.matcher(failure);
    Matcher nameQuota = NAME_QUOTA.matcher(failure);
    Matcher typeQuota = STORAGE_TYPE_QUOTA.matcher(failure);
    var path = new Path(null, null, directory.path());
    if (nameQuota.find()) {
      ContentSummary summary = fileSystem.getContentSummary(path);
      return Optional.of(
          StorageUsage.ofEntries(
              summary.getLength(),
              summary.getFileAndDirectoryCount(),
              Long.parseLong(nameQuota.group(1))));
    }
    if (spaceQuota.find()) {
      return Optional.of(
          StorageUsage.ofBytes(
              measureBytes(fileSystem, path),
              Long.parseLong(spaceQuota.group(2)),
              0,
              spaceQuota.group(1)));
    }
    if (typeQuota.find()) {
      return Optional.of(
          StorageUsage.ofBytes(measureBytes(fileSystem, path), 0, 0, typeQuota.group(1)));
    }
    if (!NO_DATANODE.matcher(HdfsErrors.removePaths(failure, directory)).find()) {
      return Optional.empty();
    }
    FsStatus status = fileSystem.getStatus();
    return status.getCapacity() == 0
        ? Optional.empty()
        : Optional.of(
            StorageUsage.ofBytes(
                measureBytes(fileSystem, path),
                status.getUsed() + status.getRemaining(),
                status.getRemaining(),
                "/"));
  }

  private static long measureBytes(FileSystem fileSystem, Path directory) throws IOException {
    return fileSystem.getContentSummary(directory).getSpaceConsumed();
  }
}
