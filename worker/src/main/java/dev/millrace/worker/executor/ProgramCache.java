package dev.millrace.worker.executor;

import dev.millrace.protocol.message.Artifact;
import dev.millrace.runtime.loader.ProgramLoader;
import dev.millrace.runtime.program.JobProgram;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The loaded programs of the jobs that ran most recently. Used by one task thread. */
final class ProgramCache {
  private static final int MIN_PROGRAM_COUNT = 4;

  /** Jobs that share a cluster alternate on each executor, and a reload starts without JIT code. */
  private static final int MAX_PROGRAM_COUNT = 64;

  /** Parsed side files and libraries reduce the heap that is left for the running task. */
  private final long maxArtifactBytes;

  private final ProgramLoader loader;
  private final LinkedHashMap<ExecutorJob, JobProgram> programs = new LinkedHashMap<>();
  private final Map<ExecutorJob, Map<Artifact, Optional<Object>>> fileKeysByJob = new HashMap<>();
  private Optional<String> resourceOfClosedProgram = Optional.empty();

  ProgramCache(ProgramLoader loader, long taskMemoryBytes) {
    this.loader = loader;
    maxArtifactBytes = taskMemoryBytes / 256;
  }

  /** Returns whether the tasks of {@code job} may run beside others. It loads nothing. */
  boolean canShareJvm(ExecutorJob job) {
    return programs.containsKey(job)
        || loader.canShareJvm(job.settings, job.paths.getArtifactDirectory());
  }

  /** A program must not outlive its files: no check would see damage in one that it holds open. */
  void closeIfFilesWereReplaced(ExecutorJob job, Map<Artifact, Optional<Object>> fileKeys) {
    if (!fileKeys.equals(fileKeysByJob.get(job))) {
      closeProgram(job);
      fileKeysByJob.put(job, fileKeys);
    }
  }

  JobProgram getProgram(ExecutorJob job) {
    JobProgram program = programs.get(job);
    if (program == null) {
      while (programs.size() >= MAX_PROGRAM_COUNT
          || (programs.size() >= MIN_PROGRAM_COUNT && sumArtifactBytes() > maxArtifactBytes)) {
        closeProgram(programs.firstEntry().getKey());
      }
      program =
          loader.loadProgram(
              job.settings.withMapCount(job.definition.getMapCount()),
              job.definition.getProgram().getParametersMap(),
              job.paths.getArtifactDirectory());
    }
    programs.putLast(job, program);
    return program;
  }

  /** See {@link JobProgram#pollFileRead}. A program that failed to load may have read any file. */
  boolean pollFileRead(ExecutorJob job, String name) {
    JobProgram program = programs.get(job);
    return program == null || program.pollFileRead(name);
  }

  private long sumArtifactBytes() {
    return programs.keySet().stream()
        .flatMap(job -> job.definition.getProgram().getArtifactsList().stream())
        .mapToLong(Artifact::getLength)
        .sum();
  }

  void closeProgram(ExecutorJob job) {
    fileKeysByJob.remove(job);
    JobProgram program = programs.remove(job);
    if (program != null) {
      program.close();
      resourceOfClosedProgram = resourceOfClosedProgram.or(program::findAbandonedResource);
    }
  }

  /** Returns a reason to replace the executor. See {@link JobProgram#findAbandonedResource}. */
  Optional<String> findAbandonedResource() {
    return programs.values().stream()
        .flatMap(program -> program.findAbandonedResource().stream())
        .findFirst()
        .or(() -> resourceOfClosedProgram)
        .map(resource -> "discarded classes of a job still hold " + resource);
  }
}
