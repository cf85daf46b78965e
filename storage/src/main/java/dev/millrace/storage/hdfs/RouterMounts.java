package dev.millrace.storage.hdfs;

import dev.millrace.storage.StorageException;
import java.io.IOException;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Recognizes the mount points of a Router on which Millrace cannot commit. */
final class RouterMounts {
  private RouterMounts() {}

  /**
   * Fails if a Router has created the new {@code directory} in several name services, in each of
   * which it would rename it separately. The Router adds their summaries up, so an empty directory
   * then counts as more than one.
   */
  static void checkOneNameService(FileSystem fileSystem, Path directory) throws IOException {
    if (!isEmpty(fileSystem, directory)) {
      return;
    }
    ContentSummary summary = fileSystem.getContentSummary(directory);
    long directoryCount = summary.getDirectoryCount() - summary.getSnapshotDirectoryCount();
    if (directoryCount > 1 && isEmpty(fileSystem, directory)) {
      throw new StorageException(
          "A Router spreads %s over %d name services, so no rename of it is atomic; use a mount point with one destination"
              .formatted(directory, directoryCount));
    }
  }

  private static boolean isEmpty(FileSystem fileSystem, Path directory) throws IOException {
    return !fileSystem.listStatusIterator(directory).hasNext();
  }
}
