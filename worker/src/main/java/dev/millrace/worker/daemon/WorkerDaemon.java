package dev.millrace.worker.daemon;

import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.message.ArtifactRequest;
import dev.millrace.protocol.message.DiskActivity;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.shuffle.server.ShuffleServer;
import dev.millrace.worker.core.Environment;
import dev.millrace.worker.core.EventTime;
import dev.millrace.worker.core.WorkerCore;
import dev.millrace.worker.disk.DataDirectories;
import dev.millrace.worker.disk.DataDirectory;
import dev.millrace.worker.disk.DiskActivityMeter;
import dev.millrace.worker.disk.InventoryFile;
import dev.millrace.worker.disk.JobPaths;
import dev.millrace.worker.disk.UserDirectories;
import dev.millrace.worker.process.ExecutorLauncher;
import dev.millrace.worker.process.HeapTrimmer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Connects a {@link WorkerCore} to the clock, disks, executors and network. Thread-safe. */
public final class WorkerDaemon implements AutoCloseable {
  private static final long MAINTENANCE_INTERVAL_MILLIS = 1_000;
  private static final int HEARTBEATS_PER_BUSY_TRIM = 50;
  private static final long HEAP_SLACK_BYTES = 40L << 20;

  private final DataDirectories disks;
  private final ExecutorLauncher launcher;
  private final ShuffleServer shuffleServer;
  private final ExecutorService diskThread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("disk").factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final HeapTrimmer heapTrimmer = new HeapTrimmer(HEAP_SLACK_BYTES);
  private final EventDispatcher events;
  private final ShuffleDriver shuffle;
  private final WorkerCore core;
  private final CoordinatorLink link;
  private final JobInstaller installer;
  private final DaemonWarmUp warmUp = new DaemonWarmUp();

  private volatile boolean closed;

  /** Creates a daemon. {@code identity} holds the fields of a registration that never change. */
  public WorkerDaemon(
      Register identity,
      DataDirectories disks,
      @Nullable UserDirectories userDirectories,
      ShuffleServer shuffleServer,
      ExecutorLauncher launcher) {
    this.disks = disks;
    this.launcher = launcher;
    this.shuffleServer = shuffleServer;
    EventTime time = new EventTime();
    events = new EventDispatcher(time);
    shuffle =
        new ShuffleDriver(
            events,
            disks,
            userDirectories,
            diskThread,
            shuffleServer,
            launcher.getSettings().getOffLoopback());
    ArtifactDownloader downloader = new ArtifactDownloader(this::requestArtifact);
    installer = new JobInstaller(events, shuffle, disks, downloader, userDirectories);
    core =
        new WorkerCore(
            identity,
            new Environment(
                time,
                new DiskDriver(events, disks, diskThread, shuffle),
                new ExecutorDriver(events, launcher, disks),
                installer,
                shuffle));
    link = new CoordinatorLink(events, core, disks);
  }

  public void start(List<HostPort> coordinators, ClusterKeys keys) {
    events.runEvent(core::startExecutors);
    for (DataDirectory disk : disks.listAll()) {
      for (InventoryFile.RecoveredJob job : disk.recoverJobs()) {
        JobPaths paths = disk.getJobPaths(job.definition().getJob());
        events.runEvent(() -> core.restoreJob(job.definition(), job.mapAttempts(), paths));
      }
    }
    Thread.ofPlatform().daemon().name("maintenance").start(this::runMaintenance);
    shuffleServer.startAccepting(shuffle::answerPeer);
    link.start(coordinators, keys);
    if (launcher.getSettings().getOffLoopback()
        && launcher.getSettings().getMinWarmUpCapacity() == 1) {
      Path directory =
          DataDirectory.getTemporaryDirectory(disks.getHome().getRoot()).resolve("daemon");
      Thread.ofPlatform().daemon().name("warm-up").start(() -> warmUp.loadCode(directory));
    }
  }

  public void startDecommission(Duration timeout) {
    events.runEvent(() -> core.startDecommission(timeout.toMillis()));
  }

  /**
   * Runs until {@link #close} or the end of a decommission, or throws if the data directory belongs
   * to another cluster.
   */
  public void sendHeartbeats() throws IOException {
    DiskActivityMeter diskMeter = new DiskActivityMeter(disks);
    for (long count = 1; !closed && !events.callEvent(core::shouldExit); count++) {
      int intervalMillis = events.callEvent(core::getHeartbeatIntervalMillis);
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(intervalMillis));
      link.checkCluster();
      DiskActivity activity = diskMeter.takeActivity();
      int attemptCount =
          events.callEvent(
              () -> core.sendHeartbeat(intervalMillis, disks.getFreeBytes(), activity));
      link.searchIfLeaderIsNeeded();
      // A full collection would stall every reducer that fetches from this worker.
      if (attemptCount == 0 || count % HEARTBEATS_PER_BUSY_TRIM == 0) {
        heapTrimmer.collectIfGrown();
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    link.close();
    events.runEvent(core::close);
    diskThread.close();
  }

  /** Outlasts the disk thread, which would otherwise wait forever for a disk that has just hung. */
  private void runMaintenance() {
    var carriers = new CarrierMonitor();
    try {
      while (!diskThread.awaitTermination(MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        if (disks.probeDisks(MAINTENANCE_INTERVAL_MILLIS)) {
          events.runEvent(this::moveHomeDirectory);
          installer.abandonInstallationsOnFailedDisks();
        }
        carriers.adjustCarriers();
        shuffleServer.closeIdleConnections();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void moveHomeDirectory() {
    launcher.setHomeDirectory(disks.getHome().getRoot());
    core.handleHomeChange();
  }

  private void requestArtifact(ArtifactRequest request) {
    events.runEvent(() -> core.requestArtifact(request));
  }
}
