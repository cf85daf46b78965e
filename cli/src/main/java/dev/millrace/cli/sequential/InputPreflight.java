package dev.millrace.cli.sequential;

import dev.millrace.cli.submit.JobDefinition;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.JsonOption;
import dev.millrace.engine.format.ColumnCheck;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.InputManifest;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.pipeline.PipelineGraph;
import dev.millrace.storage.routing.RoutingStorage;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the {@link ColumnCheck} of a job in the client. */
record InputPreflight(JobDefinition job, Predicate<StoragePath> pathFilter) {
  /**
   * Reports a mismatch as a failed job, also as JSON if {@code printsJson}. Files that are
   * unchecked after {@code timeoutMillis} are left to their tasks.
   */
  void checkColumns(boolean printsJson, long timeoutMillis)
      throws InterruptedException, ExecutionException {
    var check =
        new FutureTask<@Nullable Void>(
            () -> {
              try (Storage storage = new RoutingStorage()) {
                new ColumnCheck(storage, name -> listFiles(storage, name))
                    .checkJob(new JobSettings(job.program().settings()));
              }
              return null;
            });
    Thread.ofPlatform().daemon().name("column-check").start(check);
    try {
      check.get(timeoutMillis, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      check.cancel(true);
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof TaskFailure failure)) {
        throw e;
      }
      if (printsJson) {
        JsonOption.printJson(LocalResult.createFailed(job, failure.getMessage()));
      }
      throw new CommandException(ExitCode.FAILED, failure.getMessage(), failure);
    }
  }

  private List<InputFile> listFiles(Storage storage, String inputName) {
    List<String> uris =
        PipelineGraph.fromSettings(job.program().settings()).isPresent()
            ? PipelineGraph.selectInputUris(job.program().settings(), inputName, job.inputUris())
            : job.inputUris();
    List<StoragePath> paths = uris.stream().map(StoragePath::parse).filter(pathFilter).toList();

    try {
      return paths.isEmpty() ? List.of() : InputManifest.pinInputs(storage, paths, true).files();
    } catch (StorageException | IllegalArgumentException _) {
      return List.of(); // Planning lists them again, perhaps on a machine that sees them.
    }
  }
}
