package dev.millrace.cli.compile;

import dev.millrace.cli.support.TemporaryDirectory;
import dev.millrace.engine.bytecode.JarClasses;
import dev.millrace.engine.bytecode.JobWarnings;
import dev.millrace.engine.bytecode.OwnClasses;
import dev.millrace.engine.javajob.JobClass;
import dev.millrace.engine.javajob.JobClassLoader;
import dev.millrace.storage.IoErrors;
import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.reflect.AccessFlag;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles a job if necessary, finds its class, and checks it without running any of its code. */
public final class JobCompiler {

  private JobCompiler() {}

  /**
   * Prepares a {@code .java} or {@code .jar} file. The same source always gives the same jar.
   *
   * @param className the job's class; needed only if the file holds several jobs
   */
  public static CompiledJob compileJob(Path file, @Nullable String className)
      throws JobCompileException {
    if (!Files.isRegularFile(file)) {
      throw new JobCompileException(
          "job file " + file + (Files.exists(file) ? " is not a regular file" : " does not exist"));
    }
    try {
      if (file.toString().endsWith(".jar")) {
        return checkJar(file, file, className);
      }
      if (!file.toString().endsWith(".java")) {
        throw new JobCompileException("job file " + file + " must end in .java, .jar or .py");
      }
      byte[] content = SourceCompiler.compileToJar(file);
      try (var directory = TemporaryDirectory.create()) {
        Path jar = Files.write(directory.getPath().resolve("job.jar"), content);
        return checkJar(jar, file, className);
      }
    } catch (IOException | IllegalArgumentException exception) {
      throw new JobCompileException(
          "cannot read " + file + ": " + IoErrors.getReason(exception), exception);
    }
  }

  private static CompiledJob checkJar(Path jar, Path jobFile, @Nullable String requestedName)
      throws IOException, JobCompileException {
    JarClasses classes = JarClasses.readJar(jar, name -> !name.startsWith("META-INF/"));
    String className = selectJobClass(classes, jobFile, requestedName);
    JobClass jobClass;
    try (var loader = new JobClassLoader(List.of(jar))) {
      jobClass = JobClass.inspect(loader.loadClass(className));
    } catch (IllegalArgumentException exception) {
      throw new JobCompileException(
          className + " is not a valid job: " + exception.getMessage(), exception);
    } catch (ClassNotFoundException
        | TypeNotPresentException
        | SecurityException
        | LinkageError thrown) {
      throw new JobCompileException(
          "cannot load " + className + " from " + jobFile + ": " + thrown, thrown);
    }
    List<String> warnings =
        JobWarnings.findWarnings(classes, OwnClasses.forJar(jar, className), className);
    return new CompiledJob(
        Files.readAllBytes(jar), className, jobClass.isMapOnly(), jobClass.aggregates(), warnings);
  }

  private static String selectJobClass(
      JarClasses classes, Path jobFile, @Nullable String requestedName) throws JobCompileException {
    List<String> jobNames = new ArrayList<>();
    for (ClassModel model : classes.getClasses()) {
      String name = model.thisClass().asInternalName();
      if (!model.flags().has(AccessFlag.ABSTRACT) && classes.implementsJob(name)) {
        jobNames.add(name.replace('/', '.'));
      }
    }
    if (jobNames.isEmpty()) {
      throw new JobCompileException(
          jobFile + " has no class that implements dev.millrace.api.Job or Mapper");
    }
    if (requestedName == null && jobNames.size() == 1) {
      return jobNames.getFirst();
    }
    String selector =
        requestedName != null
            ? requestedName
            : String.valueOf(jobFile.getFileName()).replaceFirst("\\.java$", "");
    if (jobNames.contains(selector)) {
      return selector;
    }
    List<String> matches =
        jobNames.stream()
            .filter(name -> ("." + name.replace('$', '.')).endsWith("." + selector))
            .toList();
    if (matches.size() != 1) {
      throw new JobCompileException(
          "choose one of the jobs in " + jobFile + " with --class: " + String.join(", ", jobNames));
    }
    return matches.getFirst();
  }
}
