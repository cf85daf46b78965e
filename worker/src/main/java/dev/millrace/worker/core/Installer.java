package dev.millrace.worker.core;

import dev.millrace.protocol.message.ArtifactChunk;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.storage.identity.OsAccount;
import dev.millrace.worker.disk.JobPaths;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Installs the directories and artifacts of jobs. */
public interface Installer {
  /** How an installation has ended. */
  sealed interface Outcome {}

  /**
   * The job has directories at {@code paths}. {@code account} is null unless users are isolated.
   */
  record Installed(List<JobPaths> paths, @Nullable OsAccount account) implements Outcome {}

  /** The job's attempts that wait for the installation fail with {@code failure}. */
  record Failed(AttemptFailure failure) implements Outcome {}

  /** Returns an action that interrupts the installation, after which it still calls back. */
  Runnable startInstallation(
      DefineJob definition, JobPaths homePaths, boolean usePeer, Consumer<Outcome> callback);

  void acceptChunk(ArtifactChunk chunk);

  /** Repeats the artifact requests that an earlier connection may have lost. */
  void resendRequests();
}
