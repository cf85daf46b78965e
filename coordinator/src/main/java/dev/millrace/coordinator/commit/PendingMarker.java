package dev.millrace.coordinator.commit;

import dev.millrace.protocol.log.JobPlan;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;

/**
 * A directory {@code pending/STAGING_NAME/VERSION} in the state directory, which proves that a job
 * has not been published. The log cannot prove that, because it may be an older copy.
 *
 * <p>A leader deletes the marker before it publishes. {@code VERSION} is derived from the identity
 * of its parent and from the state directory's change time, so a marker is void in a copy, and in a
 * state directory that was moved aside and back. Only a rollback of the whole file system revives
 * one. A job therefore has a marker only if such a rollback would restore its staging directory
 * too.
 */
final class PendingMarker {
  private static final String DIRECTORY_NAME = "pending";

  private final Storage storage;
  private final StoragePath stateDirectory;
  private final StoragePath staging;

  PendingMarker(Storage stateStorage, StoragePath stateDirectory, String stagingUri) {
    storage = stateStorage;
    this.stateDirectory = stateDirectory;
    staging = StoragePath.parse(stagingUri);
  }

  /** Returns the {@code marker_directory_uri} of a job, which is empty if it gets no marker. */
  static String chooseDirectoryUri(
      Storage stateStorage, StoragePath stateDirectory, StoragePath output, String outputMount)
      throws StorageException {
    StoragePath state = stateStorage.resolveCanonicalPath(stateDirectory);
    // Each subvolume of one Btrfs mount has its own snapshots.
    boolean isSameFileSystem =
        state.withPath("/").equals(output.withPath("/"))
            && (!state.isLocal()
                || (stateStorage.findMount(state).equals(Optional.of(outputMount))
                    && !outputMount.startsWith("btrfs ")));
    return isSameFileSystem ? state.resolve(DIRECTORY_NAME).toString() : "";
  }

  /** Called once, with the creation of the staging directory. It need not be durable. */
  void create(JobPlan plan) {
    if (plan.getMarkerDirectoryUri().isEmpty()) {
      return;
    }
    try {
      storage.createDirectory(getPath().getParent());
      storage.createDirectory(getPath());
      storage.createDirectory(getPath().resolve(computeVersion()));
    } catch (StorageException _) {
      // A job without a marker runs all the same.
    }
  }

  /** Returns whether no leader has begun to publish the job. */
  boolean isIntact(JobPlan plan) throws StorageUnavailableException {
    try {
      return !plan.getMarkerDirectoryUri().isEmpty()
          && storage.exists(getPath().resolve(computeVersion()))
          && !mayHaveMovedWithAnAncestor();
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException _) {
      return false;
    }
  }

  /** Durably deletes the marker, also in the original of a state directory that is a copy. */
  void revoke(JobPlan plan) throws StorageException {
    if (plan.getMarkerDirectoryUri().isEmpty()) {
      return;
    }
    deleteDurably(getPath());
    StoragePath original =
        StoragePath.parse(plan.getMarkerDirectoryUri()).resolve(staging.getName());
    if (!original.equals(getPath())) {
      try {
        deleteDurably(original);
      } catch (StorageException _) {
        // The original may be lost for good, which must not stop the commit.
      }
    }
  }

  /** For a job that has ended. */
  void delete() throws StorageException {
    storage.deleteRecursively(getPath());
  }

  private void deleteDurably(StoragePath path) throws StorageException {
    storage.deleteRecursively(path);
    try {
      storage.syncDirectory(path.getParent());
    } catch (PathNotFoundException _) {
      // It holds no marker.
    }
  }

  /**
   * A rename sets a directory's change time alone, and a new or deleted entry also sets its
   * modification time. That is read twice, because entries may change between the reads.
   */
  private boolean mayHaveMovedWithAnAncestor() throws StorageException {
    Optional<Instant> markerTime = storage.findChangeTime(getPath());
    if (markerTime.isEmpty()) {
      return false;
    }
    StoragePath state = storage.resolveCanonicalPath(stateDirectory);
    for (StoragePath path = state.getParent(); !path.isRoot(); path = path.getParent()) {
      long modificationNanos = storage.getStatus(path).modificationTimeNanos();
      Instant changeTime = storage.findChangeTime(path).orElseThrow();
      if (changeTime.isAfter(markerTime.get())
          && !changeTime.equals(Instant.EPOCH.plusNanos(modificationNanos))
          && storage.getStatus(path).modificationTimeNanos() == modificationNanos) {
        return true;
      }
    }
    return false;
  }

  private StoragePath getPath() {
    return stateDirectory.resolve(DIRECTORY_NAME).resolve(staging.getName());
  }

  private String computeVersion() throws StorageException {
    String version =
        storage.findIdentity(getPath()).orElse("")
            + storage.findChangeTime(stateDirectory).map(time -> " " + time).orElse("");
    return UUID.nameUUIDFromBytes(version.getBytes(StandardCharsets.UTF_8)).toString();
  }
}
