package dev.millrace.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Detaches, identifies and stops processes that need not be children of this one. */
public final class DetachedProcesses {
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final boolean HAS_PROC_FILE_SYSTEM = Files.exists(Path.of("/proc/self/stat"));
  // Indexes into the fields that follow the command name in /proc/PID/stat; see proc_pid_stat(5).
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TICKS_INDEX = 19;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

  private DetachedProcesses() {}

  /** Changes {@code builder} so that neither Ctrl-C nor a closed terminal reaches its process. */
  public static ProcessBuilder detachCommand(ProcessBuilder builder) {
    // Both replace themselves with the command, which keeps the PID. macOS has no setsid.
    builder
        .command()
        .addFirst(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup");
    return builder;
  }

  /**
   * Returns a value that differs between processes with one PID, or empty if {@code process} has
   * ended. On Linux it avoids {@link ProcessHandle.Info#startInstant}, which changes when the clock
   * is set, and {@link ProcessHandle#isAlive}, which is true for a zombie.
   */
  public static Optional<String> findIdentity(ProcessHandle process) {
    if (!HAS_PROC_FILE_SYSTEM) {
      return process.info().startInstant().filter(_ -> process.isAlive()).map(Instant::toString);
    }
    try {
      String stat =
          new String(Files.readAllBytes(Path.of("/proc/" + process.pid() + "/stat")), UTF_8);
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      if (fields[STATE_INDEX].equals("Z") && Integer.parseInt(fields[THREAD_COUNT_INDEX]) <= 1) {
        return Optional.empty();
      }
      String bootId = Files.exists(BOOT_ID_FILE) ? Files.readAllLines(BOOT_ID_FILE).getFirst() : "";
      return Optional.of(bootId + "/" + fields[START_TICKS_INDEX]);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Sends SIGTERM, and SIGKILL to the processes that remain after a timeout. */
  public static void stopProcesses(List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroy);
    if (!waitForExit(processes)) {
      killProcesses(processes);
    }
  }

  public static void killProcesses(List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!waitForExit(processes)) {
      throw new CommandException(
          ExitCode.FAILED, "not all of the processes " + processes + " ended after SIGKILL");
    }
  }

  /** Lists the children of {@code parents} in one pass over the process table. */
  public static List<ProcessHandle> listChildren(List<ProcessHandle> parents) {
    Set<ProcessHandle> parentSet = new HashSet<>(parents);
    return ProcessHandle.allProcesses()
        .filter(process -> process.parent().filter(parentSet::contains).isPresent())
        .toList();
  }

  private static boolean waitForExit(List<ProcessHandle> processes) {
    return ProcessPolling.waitUntil(
        STOP_TIMEOUT,
        () ->
            processes.stream()
                .allMatch(process -> !process.isAlive() || findIdentity(process).isEmpty()));
  }
}
