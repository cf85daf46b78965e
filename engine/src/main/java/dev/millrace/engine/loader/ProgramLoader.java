package dev.millrace.engine.loader;

import dev.millrace.engine.javajob.JavaProgramLoader;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.program.TaskFailure;
import java.nio.file.Path;
import java.util.Map;

/** Loads programs. A process keeps one loader, so that a repeated job reuses JIT-compiled code. */
public final class ProgramLoader {
  private final JavaProgramLoader javaLoader = new JavaProgramLoader();

  /**
   * Loads one job's program, which the caller closes when the job has ended.
   *
   * @param artifactDirectory holds each of the job's artifacts under its name
   * @throws TaskFailure if the program is invalid
   */
  public JobProgram loadProgram(
      JobSettings settings, Map<String, String> parameters, Path artifactDirectory) {
    String className = settings.getJobClassName().orElse("");
    return javaLoader.loadProgram(className, parameters, artifactDirectory);
  }
}
