package dev.millrace.cli.sequential;

import dev.millrace.cli.submit.JobDefinition;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.JsonOption;
import dev.millrace.format.reader.ColumnCheck;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.TableScan;
import dev.millrace.table.catalog.TableUri;
import dev.millrace.table.manifest.ListingScope;
import dev.millrace.table.pipeline.InputPredicates;
import dev.millrace.table.pipeline.PipelineGraph;
import dev.millrace.table.predicate.RowPredicate;
import dev.millrace.table.routing.TableScans;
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
              try (FileSystem storage = new RoutingStorage()) {
                TableScan scan = TableScans.createScan(storage);
                new ColumnCheck(
                        storage,
                        name -> listFiles(scan, name),
                        name -> listUris(name).stream().allMatch(this::isChecked))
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

  private List<InputFile> listFiles(TableScan scan, String inputName) {
    List<String> uris = listUris(inputName).stream().filter(this::isChecked).toList();
    try {
      RowPredicate predicate = InputPredicates.getPredicate(job.program().settings(), inputName);
      return uris.isEmpty()
          ? List.of()
          : scan.pinInputs(uris, /* allowEmpty= */ true, predicate, new ListingScope()).files();
    } catch (StorageException | IllegalArgumentException _) {
      return List.of(); // Planning lists them again, perhaps on a machine that sees them.
    }
  }

  private List<String> listUris(String inputName) {
    return PipelineGraph.fromSettings(job.program().settings()).isPresent()
        ? PipelineGraph.selectInputUris(job.program().settings(), inputName, job.inputUris())
        : job.inputUris();
  }

  private boolean isChecked(String uri) {
    return !TableUri.isTable(uri) && pathFilter.test(StoragePath.parse(uri));
  }
}
