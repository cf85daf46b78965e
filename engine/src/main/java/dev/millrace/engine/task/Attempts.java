package dev.millrace.engine.task;

import dev.millrace.engine.input.StorageFailures;
import dev.millrace.engine.output.OutputCompression;
import dev.millrace.engine.output.OutputSummary;
import dev.millrace.engine.output.OutputWriter;
import dev.millrace.engine.program.TaskContext;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.task.TaskResult.StagedFile;
import dev.millrace.storage.StagingLayout;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.util.function.Supplier;

/** The steps that map attempts and reduce attempts share. */
final class Attempts {
  private Attempts() {}

  /** Runs {@code body} if this machine shares the job's storage. */
  static TaskResult runAttempt(
      TaskDefinition definition, Storage storage, TaskContext context, Supplier<TaskResult> body) {
    try {
      context.checkCancelled();
      checkShared(storage, definition.stagedFile().getParent());
      return body.get();
    } catch (TaskFailure e) {
      // Cancellation interrupts I/O and deletes files, which must not be blamed on disk or storage.
      context.checkCancelled();
      throw e;
    }
  }

  /** Returns the staged file of rows. Its suffix tells the commit how to name the part file. */
  static StoragePath getRowFile(TaskDefinition definition) {
    return appendSuffix(
        definition.stagedFile(),
        OutputCompression.fromSettings(definition.settings()).getFileSuffix());
  }

  static StoragePath appendSuffix(StoragePath path, String suffix) {
    return path.withPath(path.path() + suffix);
  }

  static OutputWriter createOutput(TaskDefinition definition, Storage storage) {
    return new OutputWriter(
        storage, getRowFile(definition), OutputCompression.fromSettings(definition.settings()));
  }

  static StagedFile describeFile(StoragePath path, OutputSummary summary) {
    return new StagedFile(
        path.getName(), summary.lengthBytes(), summary.crc32c(), summary.recordCount());
  }

  private static void checkShared(Storage storage, StoragePath attemptDirectory) {
    try {
      if (!StagingLayout.isShared(storage, attemptDirectory)) {
        throw new TaskFailure(
            TaskFailure.Kind.PATH_NOT_SHARED,
            "The worker does not see the job's staging directory " + attemptDirectory);
      }
    } catch (StorageException e) {
      throw StorageFailures.toTaskFailure(e);
    }
  }
}
