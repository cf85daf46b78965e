package dev.millrace.coordinator.server;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.config.ConfigKeys;
import dev.millrace.protocol.config.NodeConfig;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.InputRange;
import dev.millrace.protocol.message.JobCredentials;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.hdfs.TaskCredentials;
import dev.millrace.storage.identity.Impersonation;
import dev.millrace.storage.identity.OsAccount;
import dev.millrace.storage.routing.UserStorages;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides with whose rights a job reaches its input and output. Thread-safe. */
final class JobStorages implements AutoCloseable {
  private static final int MAX_CACHED_JOB_COUNT = 4_096;

  /** Every worker asks for a job's tokens, and a plan can have a million ranges. */
  private final SequencedMap<JobKey, Set<StoragePath>> nameServicesByJob = new LinkedHashMap<>();

  private final Storage ownStorage;
  private final StoragePath stateDirectory;
  private final boolean isolatesUsers;
  private final UserStorages users;

  JobStorages(NodeConfig config, Storage ownStorage) {
    this.ownStorage = ownStorage;
    stateDirectory = ServerConfig.from(config).stateDirectory();
    isolatesUsers = config.get(ConfigKeys.ISOLATE_USERS);
    users =
        new UserStorages(
            config.get(ConfigKeys.MIN_USER_ID), !config.get(ConfigKeys.SHARED_IDENTITY));
  }

  boolean isolatesUsers() {
    return isolatesUsers;
  }

  /** {@code user} is empty only for a staging directory that release 0.1 created. */
  Storage getStorage(String user) {
    return isolatesUsers && !user.isEmpty() ? users.getStorage(user) : ownStorage;
  }

  /**
   * Returns the storage for a job that has been accepted. Its account existed then, so its absence
   * is an outage of this machine's user database.
   */
  Storage getStorageForAcceptedJob(String user) {
    if (!isolatesUsers) {
      return ownStorage;
    }
    Impersonation outageTranslator =
        call -> {
          try {
            return call.call();
          } catch (OsAccount.RefusedException e) {
            throw new StorageUnavailableException(e.getMessage() + " on the coordinator", e);
          }
        };
    return outageTranslator.applyTo(getStorage(user));
  }

  /** Refuses a job that could read the log by claiming the coordinator's name on HDFS. */
  void requirePrivateLog(String user) throws StorageException {
    if (isolatesUsers && !stateDirectory.isLocal()) {
      users.requireAuthentication(user, stateDirectory);
    }
  }

  JobCredentials.Builder issueCredentials(JobSubmitted job) {
    try {
      TaskCredentials credentials =
          users.issueCredentials(job.getRequest().getUser(), listNameServices(job));
      return JobCredentials.newBuilder()
          .setStorageTokens(ByteString.copyFrom(credentials.tokens()))
          .setRefreshMillis(credentials.refreshMillis());
    } catch (StorageException e) {
      return JobCredentials.newBuilder()
          .setFailure(
              AttemptFailure.newBuilder()
                  .setCause(
                      e instanceof StorageUnavailableException
                          ? FailureCause.STORAGE_UNAVAILABLE
                          : FailureCause.INVALID_JOB)
                  .setMessage("Cannot obtain a delegation token: " + e.getMessage()));
    }
  }

  /** Uses the pinned paths, because a mount table can lead out of those that the user named. */
  private synchronized Set<StoragePath> listNameServices(JobSubmitted job) {
    if (nameServicesByJob.size() > MAX_CACHED_JOB_COUNT) {
      nameServicesByJob.pollFirstEntry();
    }
    return nameServicesByJob.computeIfAbsent(
        job.getJob(),
        _ ->
            Stream.concat(
                    job.getPlan().getSplitsList().stream()
                        .flatMap(split -> split.getRangesList().stream())
                        .map(InputRange::getUri),
                    Stream.of(job.getPlan().getAttemptDirectoryUri()))
                .distinct()
                .map(StoragePath::parse)
                .filter(path -> !path.isLocal())
                .map(path -> path.withPath("/"))
                .collect(Collectors.toSet()));
  }

  @Override
  public void close() {
    users.close();
  }
}
