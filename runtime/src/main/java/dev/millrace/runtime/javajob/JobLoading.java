package dev.millrace.runtime.javajob;

import dev.millrace.format.record.TaskFailure;
import dev.millrace.storage.IoErrors;
import java.io.IOException;
import java.util.zip.ZipException;

/** The steps that the first load of a job shares with later ones. */
final class JobLoading {
  interface LoadStep<T> {
    T load() throws IOException, ClassNotFoundException;
  }

  private JobLoading() {}

  /** Runs {@code step}, and throws its failure as a {@link TaskFailure}. */
  static <T> T translateFailures(String className, LoadStep<T> step) {
    try {
      return step.load();
    } catch (ZipException | IllegalArgumentException exception) {
      throw new TaskFailure(
          exception instanceof ZipException
              ? TaskFailure.Kind.RESOURCE_ERROR
              : TaskFailure.Kind.INVALID_JOB,
          className + " is not a valid job: " + exception.getMessage(),
          exception);
    } catch (ClassNotFoundException
        | TypeNotPresentException
        | SecurityException
        | LinkageError thrown) {
      // A class loader reports an I/O error as a missing class, and workers' JDKs can differ.
      throw new TaskFailure(
          TaskFailure.Kind.RESOURCE_ERROR,
          UserErrors.createFailure("Cannot load " + className, thrown).getMessage(),
          thrown);
    } catch (IOException exception) {
      throw new TaskFailure(
          TaskFailure.Kind.WORKER_FAULT,
          "Cannot read the job's jar: " + IoErrors.describeFailure(exception),
          exception);
    }
  }

  /** Loads a job's class without initializing it. */
  static JobCode loadCode(JobClassLoader loader, String className, boolean mayRetainViews)
      throws ClassNotFoundException {
    RegionalDefaults.FOR_JOBS.applyToJvm(); // Binding an input record initializes its enums.
    Thread thread = Thread.currentThread();
    ClassLoader engineLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      return new JobCode(JobClass.inspect(Class.forName(className, false, loader)), mayRetainViews);
    } finally {
      thread.setContextClassLoader(engineLoader);
    }
  }
}
