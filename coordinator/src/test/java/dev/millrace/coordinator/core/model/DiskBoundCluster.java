package dev.millrace.coordinator.core.model;

import dev.millrace.coordinator.core.state.CoreConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The disk-bound benchmark in the model: 20 hosts with four slots, disks of 150 MiB/s, links of 150
 * MB/s, and blocks of 32 MiB with three random replicas.
 */
public final class DiskBoundCluster {
  public static final long BLOCK_BYTES = 32 << 20;
  private static final int HOST_COUNT = 20;
  private static final double DISK_BYTES_PER_MILLI = (150 << 20) / 1000.0;
  private static final int SLOWDOWN = 10;
  private static final long POWER_LOSS_MILLIS = 10_000;

  /** What can be slowed tenfold. */
  public enum Slowness {
    CPU,
    DISK,
    LINK,
    OUTBOUND_LINK,
    INBOUND_LINK
  }

  public final ModelCluster cluster;
  private final SplittableRandom random;
  private final List<List<String>> hostsByBlock = new ArrayList<>();
  private final List<ModelWorker> victims;

  public DiskBoundCluster(int seed) {
    this(seed, HOST_COUNT);
  }

  DiskBoundCluster(int seed, int hostCount) {
    cluster = new ModelCluster(CoreConfig.DEFAULT, seed);
    cluster.linkBytesPerMilli = 150_000;
    cluster.diskBytesPerMilli = DISK_BYTES_PER_MILLI;
    cluster.addWorkers(hostCount, 4);
    random = new SplittableRandom(seed);
    victims = new ArrayList<>(cluster.workers);
    Collections.shuffle(victims, random);
  }

  /** Returns the time that the disks need to read the job's input. */
  public static double computeDiskLimitMillis(ModelJob job) {
    return (double) (job.mapCount * job.splitBytes) / (HOST_COUNT * DISK_BYTES_PER_MILLI);
  }

  /** Returns a job over 1,696 blocks, whose maps would take 10 s from the page cache. */
  public ModelJob createRollup(String id, int blocksPerSplit) {
    ModelJob job = createJob(id, 1_696, blocksPerSplit, 41);
    job.mapCpuMillis = 470 * blocksPerSplit;
    job.segmentBytes = 6_000L * blocksPerSplit;
    job.reduceCpuMillis = 400;
    return job;
  }

  /** Returns a rollup with 80 maps and 8 reducers for each host. */
  public ModelJob createScaledRollup(String id) {
    ModelJob job = createJob(id, 80 * cluster.workers.size(), 1, 8 * cluster.workers.size());
    job.mapCpuMillis = 470;
    job.segmentBytes = 250_000 / job.reducerCount;
    job.reduceCpuMillis = 500;
    job.outputBytes = 1 << 20;
    return job;
  }

  /** Returns a job over 400 blocks that shuffles half as many bytes as it reads. */
  public ModelJob createFullShuffle(String id, int reducerCount) {
    ModelJob job = createJob(id, 400, 1, reducerCount);
    job.mapCpuMillis = 700;
    job.segmentBytes = BLOCK_BYTES / 2 / reducerCount;
    job.reduceCpuMillis = 100_000.0 / reducerCount;
    return job;
  }

  /** Returns a job that takes 4 s, reads little and writes small files. */
  public ModelJob createParquetRollup(String id) {
    ModelJob job = createJob(id, 560, 1, 80);
    job.splitBytes = 4 << 20;
    job.mapCpuMillis = 420;
    job.segmentBytes = 3_000;
    job.reduceCpuMillis = 400;
    job.outputBytes = 1 << 20;
    return job;
  }

  /**
   * Returns a full shuffle of {@code blockCount} blocks with an output as large. It also shrinks
   * the page caches to between a tenth and a half of the map output, and makes processors differ
   * twofold.
   */
  public ModelJob createSaturatingShuffle(String id, int blockCount, int reducerCount) {
    ModelJob job = createJob(id, blockCount, 1, reducerCount);
    job.mapCpuMillis = 500;
    job.segmentBytes = BLOCK_BYTES * 2 / 3 / reducerCount;
    job.reduceCpuMillis = 200.0 * blockCount / reducerCount;
    job.outputBytes = blockCount * BLOCK_BYTES / reducerCount;

    cluster.workers.forEach(worker -> worker.cpuSlowdown = random.nextDouble(1, 2));
    limitPageCaches(job.getMapOutputBytes() * blockCount / HOST_COUNT / 2);
    return job;
  }

  /** Leaves each host between a fifth of {@code maxBytes} and all of it to cache map output. */
  public void limitPageCaches(long maxBytes) {
    cluster.workers.forEach(
        worker -> worker.pageCache.setCapacityBytes(random.nextDouble(0.2, 1) * (double) maxBytes));
  }

  /** Pauses each host for 1.3 to 2.5 s about once a minute, as paging does. */
  public void scheduleStalls() {
    for (ModelWorker worker : cluster.workers) {
      for (long minute = 0; minute < 10; minute++) {
        schedulePause(worker, minute * 60_000 + drawMillis(57_000), 1_300 + drawMillis(1_200));
      }
    }
  }

  public void schedulePause(ModelWorker worker, long delayMillis, long durationMillis) {
    cluster.scheduleAction(delayMillis, () -> worker.paused = true);
    cluster.scheduleAction(delayMillis + durationMillis, () -> worker.paused = false);
  }

  public void scheduleSlowness(Slowness slowness, long delayMillis) {
    ModelWorker worker = victims.removeLast();
    cluster.scheduleAction(
        delayMillis,
        () -> {
          switch (slowness) {
            case CPU -> worker.cpuSlowdown = SLOWDOWN;
            case DISK -> worker.diskSlowdown = SLOWDOWN;
            case LINK -> worker.linkSlowdown = SLOWDOWN;
            case OUTBOUND_LINK -> worker.outboundSlowdown = SLOWDOWN;
            case INBOUND_LINK -> worker.inboundSlowdown = SLOWDOWN;
          }
        });
  }

  /** Kills a worker, whose host still serves its blocks. */
  void scheduleKill(long delayMillis) {
    cluster.scheduleAction(delayMillis, victims.removeLast()::killProcess);
  }

  /** Silences a host, which returns after 10 s without its map outputs. */
  public void schedulePowerLoss(long delayMillis) {
    ModelWorker worker = victims.removeLast();
    cluster.scheduleAction(delayMillis, () -> worker.paused = true);
    cluster.scheduleAction(
        delayMillis + POWER_LOSS_MILLIS,
        () -> {
          worker.killProcess();
          worker.restartProcess(false);
        });
  }

  public long drawMillis(long boundMillis) {
    return random.nextLong(boundMillis);
  }

  public double getDiskReadBytes() {
    return cluster.workers.stream().mapToDouble(worker -> worker.disk.getTotalBytes()).sum();
  }

  private ModelJob createJob(String id, int blockCount, int blocksPerSplit, int reducerCount) {
    while (hostsByBlock.size() < blockCount) {
      hostsByBlock.add(
          random
              .ints(0, cluster.workers.size())
              .distinct()
              .limit(3)
              .mapToObj(index -> "host-" + index)
              .toList());
    }
    ModelJob job = new ModelJob(id, blockCount / blocksPerSplit, reducerCount);
    job.blocksPerSplit = blocksPerSplit;
    job.splitBytes = blocksPerSplit * BLOCK_BYTES;
    job.blockHosts = hostsByBlock::get;
    job.splitsPerFile = 16 / blocksPerSplit;
    job.noise = 0.15;
    job.replicasSucceed = true;
    return job;
  }
}
