package dev.millrace.worker.executor;

import dev.millrace.engine.loader.ProgramLoader;
import dev.millrace.engine.program.JobProgram;
import java.util.LinkedHashMap;

/** The loaded programs of the jobs that ran most recently. Used by the task thread only. */
final class ProgramCache {
  // Each may hold parsed side files, which reduce the heap that is left for the running task.
  private static final int MAX_LOADED_PROGRAMS = 4;

  private final ProgramLoader loader = new ProgramLoader();
  private final LinkedHashMap<ExecutorJob, JobProgram> programs = new LinkedHashMap<>();

  JobProgram getProgram(ExecutorJob job) {
    JobProgram program = programs.get(job);
    if (program == null) {
      if (programs.size() == MAX_LOADED_PROGRAMS) {
        programs.pollFirstEntry().getValue().close();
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

  void closeProgram(ExecutorJob job) {
    JobProgram program = programs.remove(job);
    if (program != null) {
      program.close();
    }
  }
}
