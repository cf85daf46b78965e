package dev.millrace.worker.daemon;

import dev.millrace.engine.program.JobSettings;
import dev.millrace.protocol.message.Artifact;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.security.PrivateFiles;
import dev.millrace.storage.IoErrors;
import dev.millrace.storage.identity.OsAccount;
import dev.millrace.worker.disk.ArtifactCache;
import dev.millrace.worker.disk.DataDirectories;
import dev.millrace.worker.disk.DataDirectory;
import dev.millrace.worker.disk.InventoryFile;
import dev.millrace.worker.disk.JobPaths;
import dev.millrace.worker.disk.UserDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Installs a job's directory and artifacts, on one thread for each job. */
final class JobInstaller {
  private static final Logger LOG = LoggerFactory.getLogger(JobInstaller.class);

  private final Object lock;
  private final JobTable jobs;
  private final DataDirectories disks;
  private final ArtifactDownloader downloader;
  private final @Nullable UserDirectories userDirectories;

  JobInstaller(
      Object lock,
      JobTable jobs,
      DataDirectories disks,
      ArtifactDownloader downloader,
      @Nullable UserDirectories userDirectories) {
    this.lock = lock;
    this.jobs = jobs;
    this.disks = disks;
    this.downloader = downloader;
    this.userDirectories = userDirectories;
  }

  /**
   * Starts installing the job's files, unless that is done or in progress.
   *
   * @param callback called under the lock with the failure, if any
   */
  void prepareJob(LocalJob job, Consumer<Optional<AttemptFailure>> callback) {
    if (job.isPrepared || job.preparation != null) {
      return;
    }
    boolean usePeer = job.preparationCount++ == 0; // The peer may be why an earlier one failed.
    ArtifactCache.Source source =
        (artifact, output) ->
            downloader.downloadArtifact(
                artifact,
                usePeer ? ArtifactRelay.downloadFromPeer(job, artifact, output) : 0,
                output);
    Runnable preparation =
        () -> {
          DataDirectory home = disks.getHome();
          Optional<AttemptFailure> failure = installFiles(job, home, source);
          synchronized (lock) {
            if (!home.equals(disks.getHome())) {
              failure = Optional.of(Failures.DISK_FAILED);
            }
            job.preparation = null;
            job.isPrepared = failure.isEmpty();
            jobs.deleteIfUnused(job);
            callback.accept(failure);
          }
        };
    job.preparation = Thread.ofPlatform().daemon().name("job-preparation").start(preparation);
  }

  private Optional<AttemptFailure> installFiles(
      LocalJob job, DataDirectory home, ArtifactCache.Source artifactSource) {
    try {
      requireJar(job);
      JobPaths paths = home.getJobPaths(job.getKey());
      createDirectories(job, paths);
      for (Artifact artifact : job.definition.getProgram().getArtifactsList()) {
        home.getArtifactCache().installArtifact(artifact, paths, artifactSource);
      }
      if (userDirectories != null) {
        OsAccount account = userDirectories.shareJob(paths, job.definition.getUser());
        synchronized (lock) {
          job.account = account;
        }
      }
      installOnOtherDisks(job, home);
      return Optional.empty();
    } catch (OsAccount.RefusedException e) {
      // Other workers may have the account.
      return Optional.of(
          Failures.create(FailureCause.PATH_NOT_SHARED, String.valueOf(e.getMessage())));
    } catch (IOException | UncheckedIOException e) {
      return Optional.of(
          Failures.create(
              FailureCause.WORKER_FAULT,
              "cannot store the job's files: " + IoErrors.describeFailure(e)));
    } catch (IllegalArgumentException e) {
      return Optional.of(Failures.create(FailureCause.INVALID_JOB, String.valueOf(e.getMessage())));
    }
  }

  private static void createDirectories(LocalJob job, JobPaths paths) throws IOException {
    InventoryFile.createIfAbsent(paths, job.definition);
    Files.createDirectories(paths.getArtifactDirectory());
    PrivateFiles.createDirectories(paths.getTaskDirectory());
  }

  private void installOnOtherDisks(LocalJob job, DataDirectory home) {
    List<JobPaths> installedPaths = new ArrayList<>();
    for (DataDirectory disk : disks.listHealthy()) {
      JobPaths paths = disk.getJobPaths(job.getKey());
      try {
        if (!disk.equals(home)) {
          createDirectories(job, paths);
          if (userDirectories != null) {
            userDirectories.shareJob(paths, job.definition.getUser());
          }
        }
        installedPaths.add(paths);
      } catch (IOException e) {
        LOG.warn("Cannot use {}: {}", paths.directory(), IoErrors.describeFailure(e));
      }
    }
    job.disks.setInstalledPaths(installedPaths);
  }

  /** An executor would report the absent file as a worker fault, which is retried without limit. */
  private static void requireJar(LocalJob job) {
    var program = job.definition.getProgram();
    if (new JobSettings(program.getSettingsMap()).getJobClassName().isPresent()
        && program.getArtifactsList().stream()
            .noneMatch(artifact -> artifact.getName().equals(JobSettings.JAR_ARTIFACT_NAME))) {
      throw new IllegalArgumentException(
          "a Java job needs an artifact named " + JobSettings.JAR_ARTIFACT_NAME);
    }
  }
}
