package dev.millrace.worker.daemon;

import static java.util.Objects.requireNonNull;

import dev.millrace.protocol.AttemptNames;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CopyEnded;
import dev.millrace.protocol.message.CopyOutput;
import dev.millrace.protocol.message.TransferKind;
import dev.millrace.protocol.message.TransferTotal;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.worker.disk.JobPaths;
import dev.millrace.worker.disk.LocalFiles;
import dev.millrace.worker.shuffle.client.OutputDownload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads copies of other workers' map outputs, each on a virtual thread. The disk thread
 * installs them, so that an earlier deletion of the same output cannot remove a new copy.
 */
final class CopyDownloader {
  private static final Logger LOG = LoggerFactory.getLogger(CopyDownloader.class);

  private final Object lock;
  private final JobTable jobs;
  private final Executor diskThread;
  private final CoordinatorLink link;
  private final TransferMeter transfers;

  /** What the meter has counted of each download. */
  private final Map<OutputDownload, TransferTotal> measurements = new HashMap<>();

  private long downloadCount;

  CopyDownloader(
      Object lock,
      JobTable jobs,
      Executor diskThread,
      CoordinatorLink link,
      TransferMeter transfers) {
    this.transfers = transfers;
    this.lock = lock;
    this.jobs = jobs;
    this.diskThread = diskThread;
    this.link = link;
  }

  /** Requires the lock. */
  void startDownload(LocalJob job, CopyOutput command) {
    AttemptId attempt = command.getInventoryEntry().getAttempt();
    cancelDownload(job, attempt);
    if (job.finishedAttempts.containsKey(attempt)) {
      reportEnd(attempt, true);
      return;
    }
    OutputDownload download = new OutputDownload();
    JobPaths paths = job.disks.selectPaths();
    Path file = paths.getPartialCopyFile(downloadCount++);
    job.downloads.put(attempt, download);
    job.downloadThreadCount++;
    measurements.put(
        download,
        TransferTotal.newBuilder()
            .setKind(TransferKind.SHUFFLE_FETCH)
            .setPeerHost(command.getSource().getHost())
            .setPeerWorkerId(command.getSource().getWorkerId())
            .build());
    Thread.startVirtualThread(
        () -> {
          boolean isComplete = tryDownload(job, command, download, file);
          diskThread.execute(() -> finishDownload(job, command, download, paths, file, isComplete));
        });
  }

  /** Requires the lock. */
  void cancelDownload(LocalJob job, AttemptId attempt) {
    OutputDownload download = job.downloads.remove(attempt);
    if (download != null) {
      download.close();
    }
  }

  /** Adds what has arrived since the previous call to the meter. Requires the lock. */
  void measureTransfers() {
    measurements.replaceAll(this::measureDownload);
  }

  private TransferTotal measureDownload(OutputDownload download, TransferTotal previous) {
    TransferTotal total =
        previous.toBuilder()
            .setByteCount(download.getReceivedBytes())
            .setWaitNanos(download.getWaitNanos())
            .build();
    transfers.addGrowth(List.of(previous), List.of(total));
    return total;
  }

  private static boolean tryDownload(
      LocalJob job, CopyOutput command, OutputDownload download, Path file) {
    try {
      download.writeFile(command, job.keys, file);
      return true;
    } catch (IOException e) {
      LOG.debug(
          "Cannot copy the output of {} from worker {}",
          AttemptNames.formatName(command.getInventoryEntry().getAttempt()),
          command.getSource().getWorkerId(),
          e);
      return false;
    }
  }

  private void finishDownload(
      LocalJob job,
      CopyOutput command,
      OutputDownload download,
      JobPaths paths,
      Path file,
      boolean isComplete) {
    AttemptId attempt = command.getInventoryEntry().getAttempt();
    Path outputFile = paths.getMapOutputFile(attempt);
    boolean isMoved = isComplete && isCurrent(job, attempt, download) && tryMove(file, outputFile);
    boolean isInstalled = false;
    synchronized (lock) {
      measureDownload(download, requireNonNull(measurements.remove(download)));
      if (job.downloads.remove(attempt, download)) {
        if (isMoved) {
          jobs.addCopy(job, command.getInventoryEntry(), paths);
          isInstalled = true;
        }
        reportEnd(attempt, isInstalled);
      }
      job.downloadThreadCount--;
      jobs.deleteIfUnused(job);
    }
    if (!isInstalled) {
      LocalFiles.deleteRecursively(isMoved ? outputFile : file);
    }
  }

  private boolean isCurrent(LocalJob job, AttemptId attempt, OutputDownload download) {
    synchronized (lock) {
      return download.equals(job.downloads.get(attempt));
    }
  }

  private static boolean tryMove(Path source, Path target) {
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot rename {} to {}: {}", source, target, e.toString());
      return false;
    }
  }

  private void reportEnd(AttemptId attempt, boolean succeeded) {
    link.send(
        WorkerMessage.newBuilder()
            .setCopyEnded(CopyEnded.newBuilder().setAttempt(attempt).setSucceeded(succeeded)));
  }
}
