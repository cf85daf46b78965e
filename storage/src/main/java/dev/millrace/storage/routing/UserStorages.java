package dev.millrace.storage.routing;

import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.storage.hdfs.HdfsUser;
import dev.millrace.storage.hdfs.TaskCredentials;
import dev.millrace.storage.identity.FileImpersonation;
import dev.millrace.storage.s3.S3Settings;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Lets a privileged process reach storage with each user's rights. Thread-safe. */
public final class UserStorages implements AutoCloseable {
  private record User(HdfsUser hdfs, FileSystem storage) {}

  private final int minUserId;
  private final boolean requiresKerberos;
  private final Map<String, User> usersByName = new ConcurrentHashMap<>();

  public UserStorages(int minUserId, boolean requiresKerberos) {
    this.minUserId = minUserId;
    this.requiresKerberos = requiresKerberos;
  }

  public FileSystem getStorage(String user) {
    return getUser(user).storage();
  }

  /** Fails if Kerberos is required, and the name service of {@code path} does not use it. */
  public void requireAuthentication(String user, StoragePath path) throws StorageException {
    // Only a call reveals how the server authenticates.
    getUser(user).storage().exists(path.withPath("/"));
  }

  /**
   * Returns what the tasks of {@code user} need to reach the HDFS name services of {@code paths}.
   */
  public TaskCredentials issueCredentials(String user, Collection<StoragePath> paths)
      throws StorageException {
    return getUser(user).hdfs().issueCredentials(paths);
  }

  @Override
  public void close() {
    usersByName.values().forEach(user -> user.storage().close());
  }

  private User getUser(String name) {
    return usersByName.computeIfAbsent(
        name,
        _ -> {
          HdfsUser hdfs = HdfsUser.ofProxy(name, System.getenv(), requiresKerberos);
          FileSystem local = new FileImpersonation(name, minUserId).applyTo(new FileStorage());
          return new User(
              hdfs,
              new RoutingStorage(
                  local,
                  hdfs::connect,
                  S3Settings.createForUser(System.getenv(), Optional::empty)));
        });
  }
}
