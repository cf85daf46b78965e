package dev.millrace.worker.executor;

import dev.millrace.worker.process.ExecutorLauncher;
import dev.millrace.worker.process.ProcFiles;
import java.util.ArrayList;
import java.util.List;

/**
 * The processes that tasks have started, orphans included: the rest of this executor's session, and
 * the daemons that have left it but inherited the executor's ID.
 */
final class ChildProcesses {
  private final long executorPid = ProcessHandle.current().pid();
  private final long watchdogPid =
      Long.parseLong(System.getenv().getOrDefault(ExecutorLauncher.WATCHDOG_PID_VARIABLE, "0"));
  private final long executorId =
      Long.parseLong(System.getenv().getOrDefault(ExecutorLauncher.EXECUTOR_ID_VARIABLE, "-1"));

  /** The tasks of a shared executor start no process, and must not kill one of a storage client. */
  private final boolean isShared;

  // Listing a session reads all of /proc, which executors that start no process never pay for.
  private volatile boolean isUsed;

  ChildProcesses(boolean isShared) {
    this.isShared = isShared;
  }

  /** Notes whether a process was started, from the thread that the JDK keeps for a minute after. */
  void detectUse() {
    if (isShared) {
      return;
    }
    for (Thread thread : ThreadStacks.listAllThreads()) {
      if (thread.getName().startsWith("process reaper")) {
        isUsed = true;
      }
    }
  }

  long measureMemoryBytes() {
    detectUse();
    return listPids().stream().mapToLong(ProcFiles::readAnonymousBytes).sum();
  }

  void killAll() {
    List<Long> pids = new ArrayList<>(listPids());
    if (isUsed) { // A daemon may have changed its limits, but kept its environment.
      ProcFiles.listByVariable(ExecutorLauncher.EXECUTOR_ID_VARIABLE, Long.toString(executorId))
          .stream()
          .filter(this::belongsToTask)
          .forEach(pids::add);
    }
    pids.forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
    isUsed = !pids.isEmpty();
  }

  private List<Long> listPids() {
    if (!isUsed) {
      return List.of();
    }
    return ProcFiles.listSessionOrMarked(executorPid, executorId).stream()
        .filter(this::belongsToTask)
        .toList();
  }

  private boolean belongsToTask(long pid) {
    return pid != executorPid && pid != watchdogPid;
  }
}
