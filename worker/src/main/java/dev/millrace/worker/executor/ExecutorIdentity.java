package dev.millrace.worker.executor;

import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.TaskAccount;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.hdfs.TaskTokens;
import dev.millrace.storage.identity.OsAccount;
import dev.millrace.storage.identity.ProcessPrivileges;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.worker.disk.UserDirectories;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The OS user and storage identity of this executor's tasks. Where users are isolated, the executor
 * starts as root, and becomes one user for good before it learns of any job.
 */
final class ExecutorIdentity {
  private final boolean isolatesUsers;
  private volatile @Nullable String user;

  ExecutorIdentity(boolean isolatesUsers) throws IOException {
    this.isolatesUsers = isolatesUsers;
    // The check also links the C library, which becomeUser would otherwise wait for.
    if (isolatesUsers && !ProcessPrivileges.isRoot()) {
      throw new IOException("the executor cannot change its user, because it is not root");
    }
  }

  void becomeUser(TaskAccount message) throws IOException {
    OsAccount account =
        new OsAccount(
            message.getName(),
            message.getUserId(),
            message.getGroupId(),
            message.getGroupIdsList(),
            message.getHomeDirectory());
    UserDirectories.setOwner(Path.of(System.getProperty("java.io.tmpdir")), account);
    ProcessPrivileges.becomeUser(account);
    System.setProperty("user.name", account.name());
    System.setProperty("user.home", account.homeDirectory());
    user = account.name();
  }

  void requireOwnJob(DefineJob job) throws ProtocolException {
    if (isolatesUsers && !job.getUser().equals(user)) {
      throw new ProtocolException("the executor of " + user + " got a job of " + job.getUser());
    }
  }

  /** Each task thread has its own, because a storage has one meter and one preference of hosts. */
  FileSystem createStorage(TaskTokens tokens) {
    String name = user;
    return name == null ? new RoutingStorage() : RoutingStorage.createForTask(name, tokens);
  }
}
