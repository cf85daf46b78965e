package dev.millrace.worker.executor;

import dev.millrace.engine.loader.ProgramLoader;
import dev.millrace.engine.program.JobProgram;
import java.util.LinkedHashMap;
import java.util.Properties;

/** The loaded programs of the jobs that ran most recently. Used by the task thread only. */
final class ProgramCache {
  // Each may hold parsed side files, which reduce the heap that is left for the running task.
  private static final int MAX_LOADED_PROGRAMS = 4;

  private record LoadedProgram(JobProgram program, Properties systemProperties) {}

  private final Properties executorProperties = System.getProperties();
  private final ProgramLoader loader = new ProgramLoader();
  private final LinkedHashMap<ExecutorJob, LoadedProgram> programs = new LinkedHashMap<>();

  /** Returns the program of {@code job}, and installs that job's copy of the system properties. */
  JobProgram activateProgram(ExecutorJob job) {
    LoadedProgram loaded = programs.get(job);
    if (loaded == null) {
      if (programs.size() == MAX_LOADED_PROGRAMS) {
        programs.pollFirstEntry().getValue().program().close();
      }
      loaded = loadProgram(job);
    }
    programs.putLast(job, loaded);
    System.setProperties(loaded.systemProperties());
    return loaded.program();
  }

  void closeProgram(ExecutorJob job) {
    LoadedProgram loaded = programs.remove(job);
    if (loaded != null) {
      loaded.program().close();
    }
    System.setProperties(executorProperties);
  }

  private LoadedProgram loadProgram(ExecutorJob job) {
    var properties = (Properties) executorProperties.clone();
    System.setProperties(properties); // Loading runs static initializers.
    return new LoadedProgram(
        loader.loadProgram(
            job.settings,
            job.definition.getProgram().getParametersMap(),
            job.paths.getArtifactDirectory()),
        properties);
  }
}
