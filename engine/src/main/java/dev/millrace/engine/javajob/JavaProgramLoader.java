package dev.millrace.engine.javajob;

import dev.millrace.engine.bytecode.JarClasses;
import dev.millrace.engine.bytecode.StateAnalysis;
import dev.millrace.engine.bytecode.StaticFieldAnalysis;
import dev.millrace.engine.bytecode.StaticFieldAnalysis.StaticField;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.program.TaskFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.zip.ZipException;

/**
 * Loads Java jobs from their jars. The classes of a jar that provably keeps no static state are
 * cached, so a later job with the same jar starts with JIT-compiled code. Thread-safe.
 */
public final class JavaProgramLoader {
  /** Larger jars hold libraries, which would not pass the analysis. */
  private static final int MAX_ANALYZED_JAR_BYTES = 256 << 10;

  private static final int MAX_CACHED_JOB_COUNT = 8;

  /** Keyed by the job's class name and the jar's content; the most recently used entry is last. */
  private final SequencedMap<Map.Entry<String, ByteBuffer>, JobCode> cachedCode =
      new LinkedHashMap<>();

  public synchronized JobProgram loadProgram(
      String className, Map<String, String> parameters, Path artifactDirectory) {
    try {
      return loadJar(className, parameters, artifactDirectory);
    } catch (ZipException | IllegalArgumentException exception) {
      throw new TaskFailure(
          TaskFailure.Kind.INVALID_JOB,
          className + " is not a valid job: " + exception.getMessage(),
          exception);
    } catch (ClassNotFoundException
        | TypeNotPresentException
        | SecurityException
        | LinkageError thrown) {
      throw new TaskFailure(
          TaskFailure.Kind.INVALID_JOB,
          UserErrors.createFailure("Cannot load " + className, thrown).getMessage(),
          thrown);
    } catch (IOException exception) {
      throw new TaskFailure(
          TaskFailure.Kind.WORKER_FAULT, "Cannot read the job's jar: " + exception, exception);
    }
  }

  private JobProgram loadJar(
      String className, Map<String, String> parameters, Path artifactDirectory)
      throws IOException, ClassNotFoundException {
    Path jar = artifactDirectory.resolve(JobSettings.JAR_ARTIFACT_NAME);
    if (Files.size(jar) > MAX_ANALYZED_JAR_BYTES) {
      JarClasses ownClasses =
          JarClasses.readJar(jar, name -> StaticFieldAnalysis.isOwnClass(name, className));
      List<StaticField> mutableFields =
          new StaticFieldAnalysis(ownClasses, className).findMutableFields();
      var loader = new JobClassLoader(jar);
      return new JavaProgram(
          loadCode(loader, className, true), parameters, artifactDirectory, mutableFields, loader);
    }
    var key = Map.entry(className, ByteBuffer.wrap(Files.readAllBytes(jar)));
    JobCode code = cachedCode.get(key);
    if (code == null) {
      JarClasses classes = JarClasses.readJar(jar, _ -> true);
      var analysis = new StateAnalysis(classes);
      boolean isStateless = analysis.isFreeOfStaticState();
      boolean mayRetainViews = analysis.mayRetainViews(className);
      var loader = new JobClassLoader(jar);
      code = loadCode(loader, className, mayRetainViews);
      if (!isStateless) {
        List<StaticField> mutableFields =
            new StaticFieldAnalysis(classes, className).findMutableFields();
        return new JavaProgram(code, parameters, artifactDirectory, mutableFields, loader);
      }
      // The jar is deleted with its job, so the cached loader must never need it again.
      try (loader) {
        for (String name : classes.getBinaryNames()) {
          loader.loadClass(name);
        }
      }
    }
    cachedCode.putLast(key, code);
    if (cachedCode.size() > MAX_CACHED_JOB_COUNT) {
      cachedCode.pollFirstEntry();
    }
    return new JavaProgram(code, parameters, artifactDirectory, List.of(), () -> {});
  }

  /** Closes {@code loader} if it fails. */
  private static JobCode loadCode(JobClassLoader loader, String className, boolean mayRetainViews)
      throws IOException, ClassNotFoundException {
    try {
      JavaProgram.resetProcessDefaults(); // Generating a codec initializes the job's enums.
      return new JobCode(JobClass.inspect(loader.loadClass(className)), mayRetainViews);
    } catch (ClassNotFoundException | RuntimeException | Error thrown) {
      loader.close();
      throw thrown;
    }
  }
}
