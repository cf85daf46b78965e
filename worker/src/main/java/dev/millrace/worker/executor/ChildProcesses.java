package dev.millrace.worker.executor;

import dev.millrace.worker.process.ExecutorLauncher;
import dev.millrace.worker.process.ProcFiles;
import java.util.List;
import java.util.function.Supplier;

/**
 * The processes that tasks have started, orphans included: the rest of this executor's session.
 * Daemons, which have left it, are found by the executor's ID when they are to be killed.
 */
final class ChildProcesses {
  private final long executorPid = ProcessHandle.current().pid();
  private final long watchdogPid =
      Long.parseLong(System.getenv().getOrDefault(ExecutorLauncher.WATCHDOG_PID_VARIABLE, "0"));

  private final String environmentEntry =
      ExecutorLauncher.EXECUTOR_ID_VARIABLE
          + "="
          + System.getenv(ExecutorLauncher.EXECUTOR_ID_VARIABLE);

  // Listing a session reads all of /proc, which executors that start no process never pay for.
  private volatile boolean isUsed;

  /** Notes whether a process was started, from the thread that the JDK keeps for a minute after. */
  void detectUse() {
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (root.getParent() != null) {
      root = root.getParent();
    }
    for (Thread thread : ThreadStacks.listThreads(root)) {
      if (thread.getName().startsWith("process reaper")) {
        isUsed = true;
      }
    }
  }

  long measureMemoryBytes() {
    detectUse();
    return listPids(() -> ProcFiles.listSession(executorPid)).stream()
        .mapToLong(ProcFiles::readAnonymousBytes)
        .sum();
  }

  void killAll() {
    List<Long> pids = listPids(() -> ProcFiles.listSessionOrMarked(executorPid, environmentEntry));
    pids.forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
    isUsed = !pids.isEmpty();
  }

  private List<Long> listPids(Supplier<List<Long>> lister) {
    if (!isUsed) {
      return List.of();
    }
    return lister.get().stream().filter(pid -> pid != executorPid && pid != watchdogPid).toList();
  }
}
