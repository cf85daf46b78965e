package dev.millrace.worker.executor;

import dev.millrace.protocol.config.ByteSizes;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.runtime.javajob.JdkRegistries;
import dev.millrace.worker.core.ExecutorSize;
import dev.millrace.worker.process.ProcFiles;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/** Finds what jobs have left in this JVM. Each result is a reason to replace the executor. */
final class LeakDetector {
  private static final int MAX_THREAD_COUNT = 48;
  private static final int MAX_JOB_COUNT = 500;

  /** The JVM's own code, class metadata and stacks need about a third of this. */
  private static final long MAX_NATIVE_BYTES = 256L << 20;

  /** Gives the engine's own virtual threads time to end. */
  private static final int VIRTUAL_THREAD_POLL_COUNT = 100;

  private final ThreadGroup taskThreads;
  private final ExecutorSize size;
  private final Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
  private int endedJobCount;
  private @Nullable JobKey previousJob;

  /** Creates a detector. Threads that user code starts inherit the group {@code taskThreads}. */
  LeakDetector(ThreadGroup taskThreads, ExecutorSize size) {
    this.size = size;
    this.taskThreads = taskThreads;
  }

  /** Called before each attempt. A job that can have changed the JVM shares it with no other. */
  Optional<String> findConflict(ExecutorJob job) {
    if (!Files.isDirectory(temporaryDirectory)) { // Only the worker can create it for this user.
      return Optional.of("its temporary directory " + temporaryDirectory + " was deleted");
    }
    boolean isSameJob = Objects.equals(job.definition.getJob(), previousJob);
    previousJob = job.definition.getJob();
    return isSameJob
        ? Optional.empty()
        : JdkRegistries.findChangeByJob().or(this::findLeakedNativeMemory);
  }

  /** Cheap enough to call after each attempt. */
  Optional<String> findLeakOfAttempt() {
    return JdkRegistries.findChangeByTask()
        .or(this::findExcessThreads)
        .or(this::findRunningVirtualThread);
  }

  /** Called when a job has ended. A job that shares a JVM cannot start a thread. */
  Optional<String> findLeakOfJob() {
    return JdkRegistries.findChangeByJob()
        .or(() -> size.isShared() ? Optional.empty() : findLeakedThread().or(this::findDelayedTask))
        .or(this::findLeakedNativeMemory)
        .or(this::countEndedJob);
  }

  /** Also catches idle threads of a leaked pool. */
  private Optional<String> findExcessThreads() {
    int threadCount = taskThreads.activeCount();
    return threadCount > MAX_THREAD_COUNT
        ? Optional.of("tasks left " + threadCount + " threads running")
        : Optional.empty();
  }

  /** A virtual thread that never blocks keeps one of the few carriers, which the engine needs. */
  private Optional<String> findRunningVirtualThread() {
    if (JdkRegistries.findChangeByJob().isEmpty()) {
      return Optional.empty();
    }
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    for (int poll = 0; poll < VIRTUAL_THREAD_POLL_COUNT; poll++) {
      if (scheduler.getMountedVirtualThreadCount() + scheduler.getQueuedVirtualThreadCount() == 0) {
        return Optional.empty();
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    return Optional.of("a task left a virtual thread running");
  }

  /**
   * Looks for a thread of user code, also in the JDK's shared pools. Storage clients legitimately
   * keep daemon threads.
   */
  private Optional<String> findLeakedThread() {
    for (Thread thread : ThreadStacks.listAllThreads()) {
      if (!thread.equals(Thread.currentThread())
          && ((!thread.isDaemon() && taskThreads.parentOf(thread.getThreadGroup()))
              || Arrays.stream(thread.getStackTrace()).anyMatch(ThreadStacks::isUserFrame))) {
        return Optional.of("a job left a thread running");
      }
    }
    return Optional.empty();
  }

  /** A task of {@code CompletableFuture.delayedExecutor} has no thread until it is due. */
  private Optional<String> findDelayedTask() {
    return ForkJoinPool.commonPool().getDelayedTaskCount() > 0
        ? Optional.of("a job left a delayed task in the common pool")
        : Optional.empty();
  }

  private Optional<String> findLeakedNativeMemory() {
    long nativeBytes = ProcFiles.readOwnAnonymousBytes() - Runtime.getRuntime().totalMemory();
    return nativeBytes > size.capacity() * MAX_NATIVE_BYTES
        ? Optional.of("jobs left " + ByteSizes.formatBytes(nativeBytes) + " of native memory")
        : Optional.empty();
  }

  Optional<String> findLeakedMetaspace() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("Metaspace"))
        .map(MemoryPoolMXBean::getUsage)
        .filter(usage -> usage.getUsed() > usage.getMax() / 4)
        .findAny()
        .map(usage -> "jobs left " + ByteSizes.formatBytes(usage.getUsed()) + " of classes in it");
  }

  /**
   * Counts an ended job. The JVM keeps a few kilobytes for each job class that it has unloaded, and
   * only its exit frees them ({@code journal/experiments/leaks.md}).
   */
  private Optional<String> countEndedJob() {
    return ++endedJobCount >= MAX_JOB_COUNT
        ? Optional.of("it has run " + endedJobCount + " jobs")
        : Optional.empty();
  }

  /** Checks the live heap, measured after the engine's buffers were released. */
  Optional<String> findLeakedMemory(long usedBytes) {
    return usedBytes > size.getHeapBytes() / 4 + (16 << 20)
        ? Optional.of("jobs left " + ByteSizes.formatBytes(usedBytes) + " on its heap")
        : Optional.empty();
  }
}
