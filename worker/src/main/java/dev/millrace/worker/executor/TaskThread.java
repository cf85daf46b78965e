package dev.millrace.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.task.TaskResources;
import dev.millrace.engine.task.TaskResult;
import dev.millrace.protocol.AttemptNames;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.ExecutorSettings;
import dev.millrace.protocol.message.RunAttempt;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.storage.HostPreferences;
import dev.millrace.storage.Storage;
import dev.millrace.worker.disk.LocalFiles;
import dev.millrace.worker.process.BoundedOutput;
import dev.millrace.worker.process.ExecutorJvmOptions;
import dev.millrace.worker.process.HeapTrimmer;
import dev.millrace.worker.shuffle.ShuffleLimits;
import dev.millrace.worker.shuffle.client.ConnectionPool;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs attempts and unloads ended jobs, in order, on the one thread that calls user code. */
final class TaskThread {
  private static final long HEAP_RESERVE_BYTES = 256L << 20;
  private static final long HEAP_SLACK_BYTES = 16L << 20;

  private final ExecutorSettings settings;
  private final Consumer<ExecutorReport> reports;
  private final BoundedOutput taskOutput;
  private final BlockingQueue<Runnable> actions = new LinkedBlockingQueue<>();
  private final ThreadGroup threadGroup = new ThreadGroup("task");
  private final Thread thread = createThread(threadGroup, "task", this::runActions);
  private final ExecutorIdentity identity;
  private final ConnectionPool connections;
  private final ProgramCache programs = new ProgramCache();
  private final ChildProcesses children = new ChildProcesses();
  private final LeakDetector leakDetector = new LeakDetector(threadGroup);
  private final AttemptMonitor monitor;
  private final HeapTrimmer heapTrimmer;
  private TaskMemory memory;
  private boolean hasRunSinceCleanup;
  private volatile @Nullable RunningAttempt latestAttempt;

  TaskThread(
      ExecutorSettings settings,
      ExecutorIdentity identity,
      Consumer<ExecutorReport> reports,
      BoundedOutput taskOutput) {
    this.identity = identity;
    this.settings = settings;
    this.reports = reports;
    this.taskOutput = taskOutput;
    memory = createMemory(settings);
    connections =
        new ConnectionPool(ShuffleLimits.MAX_IDLE_CONNECTIONS_PER_WORKER / settings.getSlotCount());
    heapTrimmer =
        new HeapTrimmer(
            ExecutorJvmOptions.getYoungGenerationBytes(settings.getTaskMemoryBytes())
                + HEAP_SLACK_BYTES);
    monitor = new AttemptMonitor(thread, new ResourceLimits(settings, children));
  }

  void start() {
    thread.start();
    createThread(Thread.currentThread().getThreadGroup(), "monitor", monitor::monitorAttempts)
        .start();
  }

  void submitAttempt(ExecutorJob job, RunAttempt command) {
    RunningAttempt attempt = new RunningAttempt(job, command, reports, taskOutput);
    latestAttempt = attempt;
    actions.add(() -> runAttempt(attempt));
  }

  void cancelAttempt(AttemptId id) {
    RunningAttempt attempt = latestAttempt;
    if (attempt != null && attempt.getId().equals(id)) {
      attempt.cancel();
    }
  }

  void submitMemoryRelease() {
    actions.add(this::releaseIdleResources);
  }

  void submitRemoval(ExecutorJob job) {
    actions.add(
        () -> {
          programs.closeProgram(job);
          children.killAll();
          connections.closeIdleConnections(ShuffleLimits.CLIENT_IDLE_TIMEOUT);
          leakDetector.findLeakOfJob().ifPresent(this::waitForReplacement);
          heapTrimmer.collectIfGrown();
        });
  }

  /** Returns a thread whose failure ends the process. */
  private static Thread createThread(ThreadGroup group, String name, Runnable body) {
    PrintStream nativeError = System.err;
    return Thread.ofPlatform()
        .group(group)
        .name(name)
        .uncaughtExceptionHandler(
            (_, failure) -> {
              failure.printStackTrace(nativeError);
              Runtime.getRuntime().halt(1);
            })
        .unstarted(body);
  }

  /** Leaves the rest of the heap to user code, large records and the young generation. */
  private static TaskMemory createMemory(ExecutorSettings settings) {
    long heapBytes = settings.getTaskMemoryBytes();
    return new TaskMemory(Math.max(heapBytes * 2 / 5, (heapBytes - HEAP_RESERVE_BYTES) * 4 / 5));
  }

  private void runActions() {
    while (true) {
      try {
        Runnable action =
            actions.poll(ShuffleLimits.CLIENT_IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        if (action != null) {
          action.run();
        } else if (hasRunSinceCleanup) {
          releaseIdleResources();
        }
      } catch (InterruptedException e) {
        // The interrupt was meant for an attempt that has ended.
      }
    }
  }

  private void runAttempt(RunningAttempt attempt) {
    leakDetector.findConflict(attempt.job).ifPresent(this::waitForReplacement);
    hasRunSinceCleanup = true;
    thread.setName(AttemptNames.formatName(attempt.getId()));
    PrintStream stream =
        new PrintStream(taskOutput, true, UTF_8); // A task may close or replace it.
    System.setOut(stream);
    System.setErr(stream);
    monitor.setAttempt(attempt);
    ExecutorReport.Builder outcome = ExecutorReport.newBuilder();
    ArtifactCheck artifacts = new ArtifactCheck(attempt.job);
    try {
      artifacts.openArtifacts();
      outcome.setResult(computeResult(attempt));
      if (programs.getProgram(attempt.job).reloadsClasses()) {
        findLeakedClasses().ifPresent(outcome::setReplacementReason);
      }
    } catch (RuntimeException | Error e) {
      outcome.setFailure(TaskMessages.toFailure(e));
      if (!(e instanceof TaskFailure)) {
        outcome.setReplacementReason("it failed with " + e.getClass().getName());
      }
    }
    monitor.setAttempt(null);
    try (artifacts) {
      artifacts
          .findDamage(name -> programs.pollFileRead(attempt.job, name))
          .ifPresent(
              damage ->
                  outcome
                      .setFailure(TaskMessages.toFailure(damage))
                      .setReplacementReason("it may have loaded a damaged file"));
    }
    latestAttempt = null;
    children.detectUse();
    if (outcome.hasFailure()) {
      children.killAll();
    }
    leakDetector.findLeakOfAttempt().ifPresent(outcome::setReplacementReason);
    attempt.reportOutcome(outcome);
  }

  private AttemptResult.Builder computeResult(RunningAttempt attempt) {
    long startNanos = System.nanoTime();
    Path scratchDirectory = attempt.paths.getScratchDirectory(attempt.getId());
    if (attempt.command.getRepeated()) {
      LocalFiles.deleteRecursively(scratchDirectory);
      LocalFiles.deleteRecursively(attempt.paths.getUnfinishedOutputFile(attempt.getId()));
    }
    JobProgram program = programs.getProgram(attempt.job);
    long startupNanos = System.nanoTime() - startNanos;
    StartAttempt start = attempt.command.getStart();
    Storage storage = identity.getStorage(attempt.command.getStorageTokens());
    storage.setHostPreferences(
        new HostPreferences(start.getReplicaHostsList(), start.getAvoidedHostsList()));
    storage.setTransferMeter(attempt.transferMeter);
    TaskResources resources =
        new TaskResources(storage, memory, scratchDirectory, settings.getScratchLimitBytes());
    TaskResult result = attempt.runTask(program, resources, connections);
    return TaskMessages.toResult(result)
        .putPhaseNanos("startup", startupNanos)
        .addAllUnreadParameters(program.listUnreadParameters());
  }

  /** A thread-local value or a registered driver retains discarded classes and their objects. */
  private Optional<String> findLeakedClasses() {
    // The engine's buffers are released only if the heap is too full with them.
    return leakDetector
        .findLeakedMemory(heapTrimmer.collectIfGrown())
        .flatMap(_ -> releaseBuffersAndFindLeak())
        .or(leakDetector::findLeakedMetaspace);
  }

  private Optional<String> releaseBuffersAndFindLeak() {
    memory = createMemory(settings);
    return leakDetector.findLeakedMemory(heapTrimmer.collectGarbage());
  }

  private void releaseIdleResources() {
    hasRunSinceCleanup = false;
    connections.close();
    releaseBuffersAndFindLeak().ifPresent(this::waitForReplacement);
  }

  /**
   * Never returns, so the worker knows that an attempt which it sends meanwhile has not started.
   */
  private void waitForReplacement(String reason) {
    reports.accept(ExecutorReport.newBuilder().setReplacementReason(reason).build());
    while (true) {
      LockSupport.park();
    }
  }
}
