package dev.millrace.storage.hdfs;

import dev.millrace.storage.StorageException;
import java.io.IOException;
import org.apache.hadoop.fs.BlockStoragePolicySpi;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.QuotaExceededException;
import org.apache.hadoop.security.AccessControlException;

/** The NameNode calls that only the replacement of an output needs. */
final class HdfsReplacement {
  private HdfsReplacement() {}

  static boolean canDeleteEntries(DistributedFileSystem fileSystem, Path directory)
      throws IOException {
    try {
      fileSystem.access(directory, FsAction.ALL);
      return true;
    } catch (AccessControlException _) {
      // This call fails too if the cause was the client's authentication.
      return ((HdfsFileStatus) fileSystem.getFileStatus(directory)).getChildrenNum() == 0;
    }
  }

  static void copyReplication(DistributedFileSystem fileSystem, Path source, Path target)
      throws IOException {
    var expected = (HdfsFileStatus) fileSystem.getFileStatus(source);
    var actual = (HdfsFileStatus) fileSystem.getFileStatus(target);
    if (expected.getStoragePolicy() != actual.getStoragePolicy()) {
      BlockStoragePolicySpi policy = fileSystem.getStoragePolicy(source);
      // LAZY_PERSIST can be given to a file only at its creation.
      if (actual.isDirectory() || !policy.isCopyOnCreateFile()) {
        fileSystem.setStoragePolicy(target, policy.getName());
      }
    }
    try {
      if (expected.getReplication() > actual.getReplication()) {
        fileSystem.setReplication(target, expected.getReplication());
      }
    } catch (QuotaExceededException e) {
      // The job itself holds the space, so waiting would not free it.
      throw new StorageException(
          "Cannot keep the replication %d of %s: %s"
              .formatted(expected.getReplication(), source, e.getMessage()),
          e);
    }
  }
}
