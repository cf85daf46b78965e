package dev.millrace.runtime.loader;

import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.javajob.JavaProgramLoader;
import dev.millrace.runtime.program.JobProgram;
import dev.millrace.runtime.python.PythonProgram;
import dev.millrace.runtime.streaming.StreamingProgram;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** Loads programs. A process keeps one loader, so that a repeated job reuses JIT-compiled code. */
public final class ProgramLoader {
  private final JavaProgramLoader javaLoader;

  public ProgramLoader() {
    this(new JavaProgramLoader(true));
  }

  private ProgramLoader(JavaProgramLoader javaLoader) {
    this.javaLoader = javaLoader;
  }

  /** Returns a loader that does not optimize a job's bytecode, for reference runs and debuggers. */
  public static ProgramLoader withoutOptimization() {
    return new ProgramLoader(new JavaProgramLoader(false));
  }

  /** See {@link JavaProgramLoader#canShareJvm}. Each thread still needs its own program. */
  public boolean canShareJvm(JobSettings settings, Path artifactDirectory) {
    return settings.getJobClassName().isPresent()
        && settings.getLibraryNames().isEmpty()
        && javaLoader.canShareJvm(artifactDirectory);
  }

  /**
   * Loads one job's program, which the caller closes when the job has ended.
   *
   * @param artifactDirectory holds each of the job's artifacts under its name
   * @throws TaskFailure if the program is invalid
   */
  public JobProgram loadProgram(
      JobSettings settings, Map<String, String> parameters, Path artifactDirectory) {
    Optional<String> className = settings.getJobClassName();
    if (className.isPresent()) {
      return javaLoader.loadProgram(
          className.get(), settings.getLibraryNames(), parameters, artifactDirectory);
    }
    if (PythonProgram.isPythonJob(settings)) {
      return new PythonProgram(settings, parameters, artifactDirectory);
    }
    return new StreamingProgram(settings, parameters, artifactDirectory);
  }
}
