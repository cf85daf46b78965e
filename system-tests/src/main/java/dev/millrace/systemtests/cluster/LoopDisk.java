package dev.millrace.systemtests.cluster;

import dev.millrace.systemtests.support.Processes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A small file system on its own loop device, which can be filled or throttled without affecting
 * anything else. It is mounted with {@code sync}, because the page cache would hide a throttle.
 */
final class LoopDisk implements AutoCloseable {
  private final Path mountPoint;
  private final Path fillerFile;

  LoopDisk(Path mountPoint, long capacityBytes) throws IOException {
    this.mountPoint = Files.createDirectories(mountPoint);
    fillerFile = mountPoint.resolve("filler");
    Path image = mountPoint.resolveSibling(mountPoint.getFileName() + ".img");
    try (RandomAccessFile file = new RandomAccessFile(image.toFile(), "rw")) {
      file.setLength(capacityBytes);
      Processes.runCommand(
          "mkfs.ext4", "-q", "-m0", "-b4096", "-O", "^has_journal", image.toString());
      Processes.runCommand(
          "mount",
          "-o",
          "loop,sync,nobarrier,discard,noinit_itable",
          image.toString(),
          mountPoint.toString());
    } finally {
      Files.delete(image); // The loop device keeps the image open until it is unmounted.
    }
  }

  String getDeviceNumber() throws IOException {
    return Processes.runCommand("mountpoint", "-d", mountPoint.toString());
  }

  /** Allocates all free space, so that the worker's writes fail with ENOSPC. */
  void fillFreeSpace() throws IOException {
    // On ext4 a fallocate that exceeds the free space fails but keeps what it has allocated.
    long capacityBytes = Files.getFileStore(mountPoint).getTotalSpace();
    Processes.runCommand(
        "sh", "-c", "! fallocate -l " + capacityBytes + " \"$0\"", fillerFile.toString());
  }

  void releaseFilledSpace() throws IOException {
    Files.deleteIfExists(fillerFile);
  }

  @Override
  public void close() throws IOException {
    Processes.runCommand("umount", "--lazy", mountPoint.toString());
  }
}
