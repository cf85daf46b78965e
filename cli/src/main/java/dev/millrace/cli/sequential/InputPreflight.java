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
import java.io.IOException;
import java.util.List;

/** Runs the {@link ColumnCheck} of a job in the client. */
record InputPreflight(JobDefinition job, boolean readsRemoteFiles) {
  /** Reports a mismatch as a failed job, also as JSON if {@code printsJson}. */
  void checkColumns(boolean printsJson) throws IOException {
    try (Storage storage = new RoutingStorage()) {
      new ColumnCheck(storage, name -> listFiles(storage, name))
          .checkJob(new JobSettings(job.program().settings()));
    } catch (TaskFailure e) {
      if (printsJson) {
        JsonOption.printJson(LocalResult.createFailed(job, e.getMessage()));
      }
      throw new CommandException(ExitCode.FAILED, e.getMessage(), e);
    }
  }

  private List<InputFile> listFiles(Storage storage, String inputName) {
    List<String> uris =
        PipelineGraph.fromSettings(job.program().settings()).isPresent()
            ? PipelineGraph.selectInputUris(job.program().settings(), inputName, job.inputUris())
            : job.inputUris();
    List<StoragePath> paths =
        uris.stream()
            .map(StoragePath::parse)
            .filter(path -> readsRemoteFiles || path.isLocal())
            .toList();
    try {
      return paths.isEmpty() ? List.of() : InputManifest.pinInputs(storage, paths, true).files();
    } catch (StorageException | IllegalArgumentException _) {
      return List.of(); // Planning lists them again, perhaps on a machine that sees them.
    }
  }
}
