package dev.millrace.worker.daemon;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.CopyOutput;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.Heartbeat;
import dev.millrace.protocol.message.JobCredentials;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationHint;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.Registered;
import dev.millrace.protocol.message.RelayRequest;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.worker.disk.DataDirectories;
import dev.millrace.worker.disk.DataDirectory;
import dev.millrace.worker.disk.UserDirectories;
import dev.millrace.worker.process.ExecutorLauncher;
import dev.millrace.worker.process.HeapTrimmer;
import dev.millrace.worker.shuffle.server.ShuffleServer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries out the leader's commands, and reports this worker's state to it. Thread-safe. */
public final class WorkerDaemon implements AutoCloseable {
  private static final int DEFAULT_HEARTBEAT_INTERVAL_MILLIS = 200;
  private static final int HEARTBEATS_PER_MAINTENANCE = 5;
  private static final int HEARTBEATS_PER_BUSY_TRIM = 50;
  private static final long HEAP_SLACK_BYTES = 16L << 20;

  private final Register identity;
  private final DataDirectories disks;
  private final ExecutorLauncher launcher;
  private final ShuffleServer shuffleServer;
  private final CoordinatorLink link = new CoordinatorLink(this, new LinkHandler());
  private final ArtifactDownloader downloader = new ArtifactDownloader(link);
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
  private final TransferMeter transfers = new TransferMeter();
  private final JobTable jobs;
  private final AttemptQueue attempts;
  private final CredentialRefresher credentials;
  private final CopyDownloader copies;
  private final LocationRelay locationRelay;
  private volatile int heartbeatIntervalMillis = DEFAULT_HEARTBEAT_INTERVAL_MILLIS;
  private volatile long freeDiskBytes;
  private volatile @Nullable IOException fatalFailure;
  private volatile boolean closed;
  private long startedAttemptCount;

  /** Creates a daemon. {@code identity} holds the fields of a registration that never change. */
  public WorkerDaemon(
      Register identity,
      DataDirectories disks,
      @Nullable UserDirectories userDirectories,
      ShuffleServer shuffleServer,
      ExecutorLauncher launcher) {
    this.identity = identity;
    this.disks = disks;
    this.launcher = launcher;
    this.shuffleServer = shuffleServer;
    jobs =
        new JobTable(
            this, disks, diskThread, shuffleServer, link, launcher.getSettings().getOffLoopback());
    attempts =
        new AttemptQueue(
            jobs,
            new JobInstaller(this, jobs, disks, downloader, userDirectories),
            transfers,
            identity.getSlotCount(),
            identity.getIsolatesUsers(),
            listener -> new Slot(this, launcher, link, listener));
    credentials = new CredentialRefresher(link, attempts, identity.getIsolatesUsers());
    copies = new CopyDownloader(this, jobs, diskThread, link, transfers);
    locationRelay =
        new LocationRelay(this, link, () -> attempts.getSlots().forEach(Slot::forwardLocations));
  }

  public synchronized void start(List<HostPort> coordinators, ClusterKeys keys) {
    attempts.getSlots().forEach(slot -> slot.startExecutor(null));
    for (DataDirectory disk : disks.listAll()) {
      disk.recoverJobs().forEach(job -> jobs.restoreJob(job, disk));
    }
    freeDiskBytes = disks.getFreeBytes();
    shuffleServer.startAccepting(this::answerPeer);
    link.start(coordinators, keys);
  }

  /** Runs until {@link #close}, or throws if the data directory belongs to another cluster. */
  public void sendHeartbeats() throws IOException {
    for (long count = 1; !closed; count++) {
      int intervalMillis = heartbeatIntervalMillis;
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(intervalMillis));
      IOException failure = fatalFailure;
      if (failure != null) {
        throw failure;
      }
      // A full collection would stall every reducer that fetches from this worker.
      if (sendHeartbeat(intervalMillis) == 0 || count % HEARTBEATS_PER_BUSY_TRIM == 0) {
        heapTrimmer.collectIfGrown();
      }
      if (count % HEARTBEATS_PER_MAINTENANCE == 0) {
        diskThread.execute(
            () -> {
              if (disks.probeDisks()) {
                moveHomeDirectory();
              }
              freeDiskBytes = disks.getFreeBytes();
              shuffleServer.closeIdleConnections();
            });
      }
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      link.close();
      jobs.startDeferredDiskWork();
      attempts.getSlots().forEach(Slot::close);
    }
    diskThread.close();
  }

  private synchronized void moveHomeDirectory() {
    launcher.setHomeDirectory(disks.getHome().getRoot());
    attempts.restartOnNewDisk();
  }

  /** Returns the number of running attempts. */
  private synchronized int sendHeartbeat(int elapsedMillis) {
    Heartbeat.Builder heartbeat = Heartbeat.newBuilder().setFreeDiskBytes(freeDiskBytes);
    for (Slot slot : attempts.getSlots()) {
      slot.advanceTime(elapsedMillis);
      LocalAttempt attempt = slot.getAttempt();
      if (attempt != null) {
        heartbeat.addAttempts(
            attempt.progress.toBuilder().clearTransfers().setSilentMillis(slot.getSilentMillis()));
        credentials.requestIfDue(attempt.job);
      }
    }
    attempts.measureTransfers();
    copies.measureTransfers();
    heartbeat.addAllTransfers(transfers.takeIncrements());
    link.sendHeartbeat(heartbeat.build());
    jobs.startDeferredDiskWork();
    return heartbeat.getAttemptsCount();
  }

  private void startAttempt(StartAttempt start) {
    startedAttemptCount++;
    LocalJob job = jobs.findJob(start.getAttempt().getJob());
    if (job != null) {
      credentials.requestIfDue(job);
      attempts.startAttempt(job, start);
    } else {
      AttemptFailure failure =
          Failures.create(FailureCause.WORKER_FAULT, "the job is not defined on this worker");
      link.send(
          WorkerMessage.newBuilder()
              .setAttemptEnded(
                  AttemptEnded.newBuilder().setAttempt(start.getAttempt()).setFailure(failure)));
    }
  }

  private void ifJobIsDefined(JobKey key, Consumer<LocalJob> action) {
    LocalJob job = jobs.findJob(key);
    if (job != null) {
      action.accept(job);
    }
  }

  /** Runs without the lock. */
  private CoordinatorMessage answerPeer(JobKey key, RelayRequest request) {
    CoordinatorMessage.Builder reply = CoordinatorMessage.newBuilder();
    LocalJob job = jobs.findJob(key);
    try {
      if (job != null && request.hasLocations()) {
        LocationRelay.answerQuery(job.locations, request.getLocations())
            .ifPresent(reply::setLocationDelta);
      } else if (job != null) {
        ArtifactRelay.answerRequest(job, request.getArtifact()).ifPresent(reply::setArtifactChunk);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return reply.build();
  }

  private void setHeartbeatInterval(int intervalMillis) {
    if (intervalMillis > 0) {
      heartbeatIntervalMillis = intervalMillis;
    }
  }

  private void startSession(Registered registered) {
    setHeartbeatInterval(registered.getHeartbeatIntervalMillis());
    jobs.resetLocations(registered.getEpoch());
    attempts.getSlots().forEach(Slot::resetLocations);
    downloader.resendRequests();
  }

  private final class LinkHandler implements CoordinatorLink.Handler {
    @Override
    public Register createRegistration() {
      Register.Builder registration =
          identity.toBuilder()
              .setClusterId(disks.getClusterId())
              .setStartedAttemptCount(startedAttemptCount);
      attempts.listAttempts().forEach(attempt -> registration.addRunning(attempt.getId()));
      return registration.addAllJobs(jobs.listJobKeys()).build();
    }

    @Override
    public List<ByteString> listFinishedAttempts() {
      return jobs.listFinishedAttempts();
    }

    @Override
    public boolean joinCluster(String clusterId) {
      try {
        disks.joinCluster(clusterId);
        return true;
      } catch (IOException e) {
        fatalFailure = e;
        return false;
      }
    }

    @Override
    public void handleMessage(CoordinatorMessage message) {
      switch (message.getBodyCase()) {
        case REGISTERED -> startSession(message.getRegistered());
        case DEFINE_JOB -> jobs.defineJob(message.getDefineJob());
        case START_ATTEMPT -> startAttempt(message.getStartAttempt());
        case CANCEL_ATTEMPT -> {
          AttemptId attempt = message.getCancelAttempt().getAttempt();
          ifJobIsDefined(attempt.getJob(), job -> copies.cancelDownload(job, attempt));
          attempts.cancelAttempt(attempt);
        }
        case COPY_OUTPUT -> {
          CopyOutput command = message.getCopyOutput();
          ifJobIsDefined(
              command.getInventoryEntry().getAttempt().getJob(),
              job -> copies.startDownload(job, command));
        }
        case LOCATION_DELTA -> {
          LocationDelta delta = message.getLocationDelta();
          ifJobIsDefined(delta.getJob(), job -> locationRelay.applyDelta(job, delta));
        }
        case LOCATION_HINT -> {
          LocationHint hint = message.getLocationHint();
          ifJobIsDefined(hint.getJob(), job -> locationRelay.applyHint(job, hint));
        }
        case REMOVE_JOB -> ifJobIsDefined(message.getRemoveJob().getJob(), attempts::removeJob);
        case ARTIFACT_CHUNK -> downloader.acceptChunk(message.getArtifactChunk());
        case PING -> setHeartbeatInterval(message.getPing().getHeartbeatIntervalMillis());
        case JOB_CREDENTIALS -> {
          JobCredentials reply = message.getJobCredentials();
          ifJobIsDefined(reply.getJob(), job -> credentials.acceptReply(job, reply));
        }
        case REFUSED, BODY_NOT_SET -> {}
      }
    }
  }
}
