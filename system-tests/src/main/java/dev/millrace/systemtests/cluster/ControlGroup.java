package dev.millrace.systemtests.cluster;

import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** A new Linux control group (version 1 or 2) that limits one worker and its executors. */
final class ControlGroup implements AutoCloseable {
  private static final Path ROOT = Path.of("/sys/fs/cgroup");
  private static final boolean UNIFIED = Files.exists(ROOT.resolve("cgroup.controllers"));
  private static final long PERIOD_MICROS = 40_000;
  private static final long MIN_QUOTA_MICROS = 1_000;

  private final Path cpuDirectory;
  private final Path accountingDirectory;
  private final Path ioDirectory;

  ControlGroup() throws IOException {
    String name = "millrace-" + UUID.randomUUID();
    cpuDirectory = resolveHierarchy("cpu").resolve(name);
    accountingDirectory = resolveHierarchy("cpuacct").resolve(name);
    ioDirectory = resolveHierarchy("blkio").resolve(name);
    try {
      for (Path directory : listDirectories()) {
        Files.createDirectory(directory);
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private static Path resolveHierarchy(String controller) throws IOException {
    return UNIFIED ? ROOT : ROOT.resolve(controller).toRealPath();
  }

  private List<Path> listDirectories() {
    return Stream.of(cpuDirectory, accountingDirectory, ioDirectory).distinct().toList();
  }

  /** Returns a command that joins this group and then executes {@code command}. */
  List<String> wrapCommand(List<String> command) {
    StringBuilder script = new StringBuilder();
    for (Path directory : listDirectories()) {
      script.append("echo $$ > ").append(directory.resolve("cgroup.procs")).append(" && ");
    }
    return Stream.concat(Stream.of("sh", "-c", script + "exec \"$@\"", "sh"), command.stream())
        .toList();
  }

  void limitCpu(double coreCount) throws IOException {
    long quotaMicros = Math.max(MIN_QUOTA_MICROS, Math.round(coreCount * PERIOD_MICROS));
    long periodMicros = Math.round(quotaMicros / coreCount);
    if (UNIFIED) {
      Files.writeString(cpuDirectory.resolve("cpu.max"), quotaMicros + " " + periodMicros);
    } else {
      Files.writeString(cpuDirectory.resolve("cpu.cfs_period_us"), Long.toString(periodMicros));
      Files.writeString(cpuDirectory.resolve("cpu.cfs_quota_us"), Long.toString(quotaMicros));
    }
  }

  void limitWrites(String deviceNumber, long bytesPerSecond) throws IOException {
    if (UNIFIED) {
      Files.writeString(ioDirectory.resolve("io.max"), deviceNumber + " wbps=" + bytesPerSecond);
    } else {
      Files.writeString(
          ioDirectory.resolve("blkio.throttle.write_bps_device"),
          deviceNumber + " " + bytesPerSecond);
    }
  }

  /** Returns the CPU time of all processes that have ever been in this group. */
  double readCpuSeconds() throws IOException {
    if (UNIFIED) {
      String usageLine = Files.readAllLines(cpuDirectory.resolve("cpu.stat")).getFirst();
      return Long.parseLong(usageLine.substring("usage_usec ".length())) / 1e6;
    }
    return Long.parseLong(Files.readString(accountingDirectory.resolve("cpuacct.usage")).strip())
        / 1e9;
  }

  @Override
  public void close() {
    for (Path directory : listDirectories()) {
      // The kernel refuses the removal until the group's killed processes have exited.
      Polling.waitUntil(
          directory + " is removed", () -> directory.toFile().delete() || !Files.exists(directory));
    }
  }
}
