package dev.millrace.worker.daemon;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.shuffle.server.StorageReplicas;
import dev.millrace.storage.ObjectStore;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.storage.hdfs.TaskTokens;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.worker.disk.DataDirectories;
import dev.millrace.worker.disk.UserDirectories;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The daemon's access to storage for one job. Where users are isolated, it has the user's rights.
 */
final class JobStorage implements StorageReplicas.Access {
  /** Connects, and loads the classes of a storage system, only when it is first used. */
  private static final ObjectStore SHARED_STORAGE = new RoutingStorage();

  private final DefineJob job;
  private final DataDirectories disks;
  private final @Nullable UserDirectories userDirectories;
  private final TaskTokens tokens = new TaskTokens();
  private volatile @Nullable ByteString latestTokens;
  private volatile @Nullable ObjectStore userStorage;

  JobStorage(DefineJob job, DataDirectories disks, @Nullable UserDirectories userDirectories) {
    this.job = job;
    this.disks = disks;
    this.userDirectories = userDirectories;
  }

  void setTokens(ByteString newTokens) {
    latestTokens = newTokens;
  }

  @Override
  public synchronized ObjectStore getStorage() throws IOException {
    if (userDirectories == null) {
      return SHARED_STORAGE;
    }
    ByteString current = latestTokens;
    if (current == null) {
      throw new IOException("this worker has no storage credentials for job " + job.getJobId());
    }
    tokens.replaceTokens(current.toByteArray());
    ObjectStore storage = userStorage;
    if (storage == null) {
      storage =
          StoragePath.parse(job.getAttemptDirectoryUri()).isLocal()
              ? userDirectories.impersonateUser(job.getUser()).applyTo(new FileStorage())
              : RoutingStorage.createForTask(job.getUser(), tokens);
      userStorage = storage;
    }
    return storage;
  }

  @Override
  public Path getLocalDirectory() {
    return disks.getHome().getJobPaths(job.getJob()).directory();
  }

  void close() {
    ObjectStore storage = userStorage;
    if (storage != null) {
      storage.close();
    }
  }
}
