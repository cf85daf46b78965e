package dev.millrace.worker;

import dev.millrace.protocol.BuildId;
import dev.millrace.protocol.config.ByteSizes;
import dev.millrace.protocol.config.ConfigException;
import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.message.ExecutorSettings;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.shuffle.server.ShuffleServer;
import dev.millrace.worker.daemon.WorkerDaemon;
import dev.millrace.worker.disk.DataDirectories;
import dev.millrace.worker.disk.DataDirectory;
import dev.millrace.worker.disk.UserDirectories;
import dev.millrace.worker.process.ExecutorLauncher;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One worker: data directories, a shuffle server, executors and a link to the coordinators. */
public final class WorkerServer implements AutoCloseable {
  /** Most local clusters are stopped before a smaller executor repays its warm-up. */
  private static final int MIN_LOOPBACK_WARM_UP_CAPACITY = 8;

  private static final Logger LOG = LoggerFactory.getLogger(WorkerServer.class);
  private static final int SLOTS_PER_MERGE_THREAD = 2;

  private final DataDirectories disks;
  private final ShuffleServer shuffleServer;
  private final WorkerDaemon daemon;
  private final Duration decommissionTimeout;

  private WorkerServer(
      DataDirectories disks,
      ShuffleServer shuffleServer,
      WorkerDaemon daemon,
      Duration decommissionTimeout) {
    this.decommissionTimeout = decommissionTimeout;
    this.disks = disks;
    this.shuffleServer = shuffleServer;
    this.daemon = daemon;
  }

  /** Recovers the data directory, starts the executors, and starts looking for the leader. */
  public static WorkerServer start(WorkerOptions options, ClusterKeys keys) throws IOException {
    boolean isOffLoopback = isOffLoopback(options) || options.forcesOffLoopback();
    DataDirectories disks = DataDirectories.open(options.dataDirectories());
    ShuffleServer shuffleServer;
    UserDirectories userDirectories = null;
    try {
      if (options.isolatesUsers()) {
        userDirectories =
            UserDirectories.open(
                disks.listAll().stream().map(DataDirectory::getRoot).toList(),
                options.minUserId(),
                ExecutorLauncher.listProgramPaths());
      }
      shuffleServer =
          ShuffleServer.bind(
              options.bindAddress(),
              options.workerId(),
              Math.ceilDiv(options.slotCount(), SLOTS_PER_MERGE_THREAD),
              disks::isOnFailedDisk,
              disks::isOnHungDisk);
    } catch (IOException | ConfigException e) {
      disks.close();
      throw e;
    }
    ExecutorSettings settings =
        ExecutorSettings.newBuilder()
            .setDataDirectory(disks.getHome().getRoot().toString())
            .setTaskMemoryBytes(options.taskMemoryBytes())
            .setScratchLimitBytes(
                options.scratchLimitBytes().orElseGet(disks.getHome()::computeDefaultScratchLimit))
            .setOffLoopback(isOffLoopback)
            .setMinWarmUpCapacity(
                options
                    .warmsUp()
                    .map(warmsUp -> warmsUp ? 1 : Integer.MAX_VALUE)
                    .orElse(isOffLoopback ? 1 : MIN_LOOPBACK_WARM_UP_CAPACITY))
            .setIsolatesUsers(options.isolatesUsers())
            .setBuildId(BuildId.CURRENT)
            .setSlotCount(options.slotCount())
            .build();
    Register identity =
        Register.newBuilder()
            .setWorkerId(options.workerId())
            .setZone(options.zone())
            .setReclaimable(options.isReclaimable())
            .setIsolatesUsers(options.isolatesUsers())
            .setBuildId(BuildId.CURRENT)
            .setIncarnation(new SecureRandom().nextLong())
            .setHost(options.advertisedHost())
            .setShufflePort(
                options.advertisedPort() != 0 ? options.advertisedPort() : shuffleServer.getPort())
            .setSlotCount(options.slotCount())
            .setTaskMemoryBytes(options.taskMemoryBytes())
            .build();
    WorkerDaemon daemon =
        new WorkerDaemon(
            identity,
            disks,
            userDirectories,
            shuffleServer,
            new ExecutorLauncher(settings, options.executorOptions()));
    daemon.start(options.coordinators(), keys);
    LOG.info(
        "Worker {} listens on {} with {} slots of {}",
        options.workerId(),
        new HostPort(options.bindAddress().host(), shuffleServer.getPort()),
        options.slotCount(),
        ByteSizes.formatBytes(options.taskMemoryBytes()));
    return new WorkerServer(disks, shuffleServer, daemon, options.decommissionTimeout());
  }

  /** Makes {@link #runUntilClosed} return within the returned timeout. */
  Duration startDecommission() {
    LOG.info("Decommissioning within {} ms", decommissionTimeout.toMillis());
    daemon.startDecommission(decommissionTimeout);
    return decommissionTimeout;
  }

  /**
   * Sends heartbeats on the calling thread until {@link #close} or the end of a decommission.
   *
   * @throws IOException if this worker can never join the cluster
   */
  public void runUntilClosed() throws IOException {
    daemon.sendHeartbeats();
  }

  /** Kills the executors and releases the port and the data directory. Map outputs stay on disk. */
  @Override
  public void close() {
    daemon.close();
    shuffleServer.close();
    disks.close();
  }

  private static boolean isOffLoopback(WorkerOptions options) {
    if (!isLoopback(options.bindAddress().host()) || !isLoopback(options.advertisedHost())) {
      return true;
    }
    for (HostPort coordinator : options.coordinators()) {
      if (!isLoopback(coordinator.host())) {
        throw new ConfigException(
            "coordinator "
                + coordinator
                + " is not on loopback, so other machines must be able to reach this worker;"
                + " set bind-host, which is "
                + options.bindAddress().host());
      }
    }
    return false;
  }

  private static boolean isLoopback(String host) {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException e) {
      return false;
    }
  }
}
