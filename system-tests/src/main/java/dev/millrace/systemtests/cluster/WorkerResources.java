package dev.millrace.systemtests.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A worker's own disk and CPU quota. Creating them needs root on Linux. */
public final class WorkerResources implements AutoCloseable {
  /** A write limit that no disk reaches. */
  public static final long UNLIMITED_BYTES_PER_SECOND = 1L << 40;

  private final ControlGroup group;
  private final LoopDisk disk;

  WorkerResources(Path mountPoint, long capacityBytes) throws IOException {
    group = new ControlGroup();
    try {
      disk = new LoopDisk(mountPoint, capacityBytes);
    } catch (IOException e) {
      group.close();
      throw e;
    }
  }

  /** Returns why this machine or user cannot create them, after trying in {@code directory}. */
  public static Optional<String> findUnavailableReason(Path directory) {
    try (WorkerResources resources =
        new WorkerResources(directory.resolve("trial-disk"), 8 << 20)) {
      resources.limitCpu(1);
      resources.limitDiskWrites(UNLIMITED_BYTES_PER_SECOND);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of("loop devices and control groups need root on Linux: " + e);
    }
  }

  List<String> wrapCommand(List<String> command) {
    return group.wrapCommand(command);
  }

  public void limitCpu(double coreCount) throws IOException {
    group.limitCpu(coreCount);
  }

  public double readCpuSeconds() throws IOException {
    return group.readCpuSeconds();
  }

  public void limitDiskWrites(long bytesPerSecond) throws IOException {
    group.limitWrites(disk.getDeviceNumber(), bytesPerSecond);
  }

  public void fillDisk() throws IOException {
    disk.fillFreeSpace();
  }

  public void releaseFilledSpace() throws IOException {
    disk.releaseFilledSpace();
  }

  @Override
  public void close() throws IOException {
    try (disk;
        group) {
      // A killed process cannot exit while it is throttled.
      limitDiskWrites(UNLIMITED_BYTES_PER_SECOND);
      limitCpu(1);
    }
  }
}
