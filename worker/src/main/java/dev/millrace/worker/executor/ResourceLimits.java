package dev.millrace.worker.executor;

import dev.millrace.protocol.config.ByteSizes;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.ExecutorSettings;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.worker.process.ProcFiles;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** Checks the memory and disk space that neither the JVM's heap limit nor the engine can see. */
record ResourceLimits(ExecutorSettings settings, ChildProcesses children) {
  /** For the JVM's code, class metadata, thread stacks and native buffers. */
  private static final long NON_HEAP_ALLOWANCE_BYTES = 768L << 20;

  Optional<AttemptFailure> findBreach(Path scratchDirectory) {
    long memoryLimitBytes = settings.getTaskMemoryBytes();
    return checkLimit(
            FailureCause.MEMORY_LIMIT,
            "memory in child processes",
            children.measureMemoryBytes(),
            memoryLimitBytes)
        .or(
            () ->
                checkLimit(
                    FailureCause.MEMORY_LIMIT,
                    "heap and native memory",
                    ProcFiles.readOwnAnonymousBytes(),
                    settings.getCapacity() * (memoryLimitBytes + NON_HEAP_ALLOWANCE_BYTES)))
        .or(
            () ->
                checkLimit(
                    FailureCause.SCRATCH_LIMIT,
                    "scratch space",
                    measureFileBytes(scratchDirectory.toFile()),
                    settings.getScratchLimitBytes()));
  }

  private static Optional<AttemptFailure> checkLimit(
      FailureCause cause, String resource, long usedBytes, long limitBytes) {
    if (usedBytes <= limitBytes) {
      return Optional.empty();
    }
    String option =
        cause == FailureCause.MEMORY_LIMIT ? "--task-memory" : "the workers' --scratch-limit";
    return Optional.of(
        TaskMessages.createFailure(
            cause,
            "the task used %s of %s, and the limit is %s (%s)"
                .formatted(
                    ByteSizes.formatBytes(usedBytes),
                    resource,
                    ByteSizes.formatBytes(limitBytes),
                    option)));
  }

  /** Uses {@link File}, which treats a file that the task deletes meanwhile as empty. */
  private static long measureFileBytes(File file) {
    if (Files.isSymbolicLink(file.toPath())) {
      return 0;
    }
    File[] entries = file.listFiles();
    return entries == null
        ? file.length()
        : Arrays.stream(entries).mapToLong(ResourceLimits::measureFileBytes).sum();
  }
}
