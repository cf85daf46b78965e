package dev.millrace.worker.daemon;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.AttemptNames;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.OutputLost;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.worker.disk.DataDirectories;
import dev.millrace.worker.disk.DataDirectory;
import dev.millrace.worker.disk.InventoryFile;
import dev.millrace.worker.disk.JobPaths;
import dev.millrace.worker.disk.LocalFiles;
import dev.millrace.worker.shuffle.ShuffleKeys;
import dev.millrace.worker.shuffle.client.OutputDownload;
import dev.millrace.worker.shuffle.server.ShuffleServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The jobs on this worker, and the life cycle of their files. */
final class JobTable {
  private static final Logger LOG = LoggerFactory.getLogger(JobTable.class);

  private static final long SHORT_ATTEMPT_MILLIS = 20;

  private final Object lock;
  private final DataDirectories disks;
  private final ShuffleServer shuffleServer;
  private final CoordinatorLink link;
  private final boolean isOffLoopback;
  private final Map<JobKey, LocalJob> jobs = new ConcurrentHashMap<>();

  /** Removed jobs whose files remain, and whether a leader has defined each of them again. */
  private final Map<JobKey, Boolean> redefinedByRemovedJob = new HashMap<>();

  private int leaderEpoch;

  /** What short attempts left until the next heartbeat, so that each does not wake a thread. */
  private final List<Runnable> deferredDiskWork = new ArrayList<>();

  /** Runs inventory writes and deletions in order. */
  private final Executor diskThread;

  JobTable(
      Object lock,
      DataDirectories disks,
      Executor diskThread,
      ShuffleServer shuffleServer,
      CoordinatorLink link,
      boolean isOffLoopback) {
    this.lock = lock;
    this.disks = disks;
    this.diskThread = diskThread;
    this.shuffleServer = shuffleServer;
    this.link = link;
    this.isOffLoopback = isOffLoopback;
  }

  /** Does not need the lock. */
  @Nullable LocalJob findJob(JobKey key) {
    return jobs.get(key);
  }

  /**
   * A job that is still being deleted stays undefined until then, and this worker registers anew.
   */
  void defineJob(DefineJob definition) {
    if (redefinedByRemovedJob.replace(definition.getJob(), true) == null) {
      addJob(definition);
    }
  }

  private LocalJob addJob(DefineJob definition) {
    return jobs.computeIfAbsent(
        definition.getJob(),
        key -> {
          ShuffleKeys keys = new ShuffleKeys(definition, isOffLoopback);
          return new LocalJob(
              definition,
              new JobDisks(key, disks),
              keys,
              shuffleServer.addJob(definition, keys, this::reportLostOutput),
              leaderEpoch);
        });
  }

  void restoreJob(InventoryFile.RecoveredJob recovered, DataDirectory disk) {
    LocalJob job = addJob(recovered.definition());
    for (AttemptEnded ended : recovered.mapAttempts()) {
      if (!job.finishedAttempts.containsKey(ended.getAttempt())) {
        addFinishedAttempt(job, ended, disk.getJobPaths(job.getKey()));
      }
    }
  }

  /** Makes each job's next attempt install its files again. */
  void invalidateInstallations() {
    jobs.values().forEach(job -> job.isPrepared = false);
  }

  Set<JobKey> listJobKeys() {
    return Set.copyOf(jobs.keySet());
  }

  List<ByteString> listFinishedAttempts() {
    return jobs.values().stream().flatMap(job -> job.finishedAttempts.values().stream()).toList();
  }

  void resetLocations(int epoch) {
    leaderEpoch = epoch;
    jobs.values().forEach(job -> job.locations = new LocationList(job.getKey(), epoch));
  }

  /**
   * Keeps a successful attempt's output, deletes all other files of the attempt, and reports it.
   */
  void recordEndedAttempt(LocalJob job, AttemptEnded ended) {
    AttemptId attempt = ended.getAttempt();
    JobPaths paths = job.disks.releasePaths(attempt);
    ByteString record = ended.hasResult() ? addFinishedAttempt(job, ended, paths) : null;
    link.send(WorkerMessage.newBuilder().setAttemptEnded(ended));
    deferredDiskWork.add(
        () -> {
          if (record == null) {
            LocalFiles.deleteRecursively(paths.getUnfinishedOutputFile(attempt));
            LocalFiles.deleteRecursively(paths.getMapOutputFile(attempt));
          } else if (job.hasMapOutput(attempt)) {
            appendToInventory(paths, record);
          }
          Path scratchDirectory = paths.getScratchDirectory(attempt);
          if (Files.exists(scratchDirectory)) {
            LocalFiles.deleteRecursively(scratchDirectory);
          }
        });
    if (record == null || ended.getElapsedMillis() >= SHORT_ATTEMPT_MILLIS) {
      startDeferredDiskWork();
    }
    FailureCause cause = ended.getFailure().getCause();
    if (cause == FailureCause.WORKER_FAULT || cause == FailureCause.ARTIFACT_MODIFIED) {
      job.isPrepared = false; // The fault may have damaged the job's files.
    }
    job.activeAttemptCount--;
    deleteIfUnused(job);
  }

  /** Starts serving another worker's output, whose file is in place. */
  void addCopy(LocalJob job, AttemptEnded inventoryEntry, JobPaths paths) {
    ByteString record = addFinishedAttempt(job, inventoryEntry, paths);
    diskThread.execute(() -> appendToInventory(paths, record));
  }

  void startDeferredDiskWork() {
    if (!deferredDiskWork.isEmpty()) {
      List<Runnable> batch = List.copyOf(deferredDiskWork);
      deferredDiskWork.clear();
      diskThread.execute(() -> batch.forEach(Runnable::run));
    }
  }

  void discardFinishedAttempt(AttemptId attempt) {
    LocalJob job = jobs.get(attempt.getJob());
    if (job != null && job.finishedAttempts.remove(attempt) != null && job.hasMapOutput(attempt)) {
      JobPaths paths = job.disks.releasePaths(attempt);
      diskThread.execute(
          () -> {
            job.outputs.removeOutput(attempt);
            LocalFiles.deleteRecursively(paths.getMapOutputFile(attempt));
          });
    }
  }

  /** Forgets {@code job}. Its files are deleted once no thread or attempt can write to them. */
  void removeJob(LocalJob job) {
    jobs.remove(job.getKey());
    redefinedByRemovedJob.put(job.getKey(), false);
    job.isRemoved = true;
    job.downloads.values().forEach(OutputDownload::close);
    job.downloads.clear();
    if (job.preparation != null) {
      job.preparation.interrupt();
    }
    deleteIfUnused(job);
  }

  private ByteString addFinishedAttempt(LocalJob job, AttemptEnded ended, JobPaths paths) {
    AttemptId attempt = ended.getAttempt();
    ByteString record = ended.toByteString();
    job.finishedAttempts.put(attempt, record);
    if (job.hasMapOutput(attempt)) {
      job.disks.setPaths(attempt, paths);
      job.outputs.addOutput(ended, paths.getMapOutputFile(attempt));
    }
    return record;
  }

  private static void appendToInventory(JobPaths paths, ByteString record) {
    try {
      InventoryFile.appendAttempt(paths, record);
    } catch (IOException e) {
      LOG.warn(
          "A map output in {} will not survive a restart: {}", paths.directory(), e.toString());
    }
  }

  void deleteIfUnused(LocalJob job) {
    if (job.isRemoved
        && job.activeAttemptCount == 0
        && job.downloadThreadCount == 0
        && job.preparation == null) {
      startDeferredDiskWork();
      diskThread.execute(
          () -> {
            shuffleServer.removeJob(job.getKey());
            job.disks
                .listAllPaths()
                .forEach(paths -> LocalFiles.deleteRecursively(paths.directory()));
            synchronized (lock) {
              if (Boolean.TRUE.equals(redefinedByRemovedJob.remove(job.getKey()))) {
                link.reconnect();
              }
            }
          });
    }
  }

  /**
   * Runs on a virtual thread, which must not take the lock: a stalled disk can block its carrier.
   */
  private void reportLostOutput(OutputLost lost) {
    diskThread.execute(
        () -> {
          LOG.warn(
              "Lost the output of {}: {}",
              AttemptNames.formatName(lost.getAttempt()),
              lost.getMessage());
          synchronized (lock) {
            // Under the lock, so that a connection gets either this or a Register without the
            // output.
            discardFinishedAttempt(lost.getAttempt());
            link.send(WorkerMessage.newBuilder().setOutputLost(lost));
          }
        });
  }
}
