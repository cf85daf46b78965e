package dev.millrace.format.reader;

import dev.millrace.format.filter.InputFilter;
import dev.millrace.format.range.RangeSource;
import dev.millrace.format.range.StorageFailures;
import dev.millrace.format.record.InputOption;
import dev.millrace.format.record.InputTally;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.format.text.TextRows;
import dev.millrace.format.vector.InputColumns;
import dev.millrace.format.vector.Projection;
import dev.millrace.format.vector.RowBatch;
import dev.millrace.format.vector.SchemaException;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.ObjectStore;
import dev.millrace.table.manifest.InputSplit;
import dev.millrace.table.pipeline.PipelineGraph;
import dev.millrace.table.predicate.RowPredicate;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Predicate;
import org.apache.commons.io.function.IOFunction;

/** Compares a typed job's columns with every file's header or footer, before the job starts. */
public final class ColumnCheck {
  /** Each mostly waits for a disk. */
  private static final int THREAD_COUNT = 64;

  private static final int MAX_PROBED_FILE_COUNT = 16;

  /** A batch of text has about 128 KiB. */
  private static final int MAX_PROBED_BATCH_COUNT = 8;

  private final ObjectStore storage;
  private final IOFunction<String, List<InputFile>> inputLister;
  private final Predicate<String> listsAllFiles;

  /** Both functions take the name of an input. */
  public ColumnCheck(
      ObjectStore storage,
      IOFunction<String, List<InputFile>> inputLister,
      Predicate<String> listsAllFiles) {
    this.storage = storage;
    this.inputLister = inputLister;
    this.listsAllFiles = listsAllFiles;
  }

  /**
   * Checks a job, or each stage of a pipeline. After an interrupt it opens no further file.
   *
   * @throws dev.millrace.format.record.TaskFailure if a column is missing or ambiguous
   */
  public void checkJob(JobSettings settings) throws IOException {
    Optional<PipelineGraph> graph = PipelineGraph.fromSettings(settings.values());
    if (graph.isEmpty()) {
      checkSource(settings, 0, PipelineGraph.DEFAULT_INPUT);
      return;
    }
    for (PipelineGraph.Stage stage : graph.get().stages()) {
      var merged =
          new JobSettings(PipelineGraph.mergeSettings(settings.values(), stage.settings()));
      for (int index = 0; index < stage.sources().size(); index++) {
        PipelineGraph.Source source = stage.sources().get(index);
        if (!source.isStage()) {
          checkSource(InputOption.selectInput(merged, source.name()), index, source.name());
        }
      }
    }
  }

  private void checkSource(JobSettings settings, int sourceIndex, String inputName)
      throws IOException {
    var projection = new Projection(InputColumns.getColumns(settings, sourceIndex), false);
    if (projection.fields().isEmpty()) {
      SplitInput.checkNoPredicate(settings);
      return;
    }

    List<InputFile> files = inputLister.apply(inputName);
    Optional<SchemaException> mismatch;
    try (var pool = new ForkJoinPool(THREAD_COUNT)) {
      mismatch =
          pool.submit(
                  () ->
                      files.parallelStream()
                          .filter(_ -> !pool.isShutdown())
                          .flatMap(file -> findMismatch(file, settings, projection).stream())
                          .findFirst())
              .get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
    if (mismatch.isPresent()) {
      throw StorageFailures.toTaskFailure(mismatch.get());
    }
    if (InputOption.WHERE.findValue(settings).isPresent()) {
      checkPredicate(files, settings, projection, listsAllFiles.test(inputName));
    }
  }

  /**
   * Evaluates the predicate on the start of the first files, and on further headers and footers
   * until each of its columns has been found. What this leaves open, the tasks decide.
   */
  private void checkPredicate(
      List<InputFile> files, JobSettings settings, Projection projection, boolean isConclusive) {
    var tally = new InputTally();
    var filter =
        new InputFilter(SplitInput.parsePredicate(settings), projection.fields(), settings, tally);
    for (int index = 0; index < files.size() && !Thread.currentThread().isInterrupted(); index++) {
      boolean lacksColumn = tally.getColumnPresence().containsValue(false);
      boolean isProbed = index < MAX_PROBED_FILE_COUNT;
      if (index > 0 && !lacksColumn && !(isProbed && filter.findTypeError().isPresent())) {
        break;
      }
      if (files.get(index).length() > 0) {
        isConclusive &= probeFile(files.get(index), settings, projection, filter, isProbed);
      }
    }
    Optional<String> typeError = filter.findTypeError();
    if (typeError.isPresent()) {
      throw new TaskFailure(
          TaskFailure.Kind.INVALID_JOB,
          "No value in the first rows has the type of its literal in --where: " + typeError.get());
    }
    if (isConclusive && !Thread.currentThread().isInterrupted()) {
      tally.checkColumnsFound();
    }
  }

  /** Returns whether it has seen all of the file's columns. */
  private boolean probeFile(
      InputFile file,
      JobSettings settings,
      Projection projection,
      InputFilter filter,
      boolean readsRows) {
    try (var input = new SplitInput(storage, new InputSplit(List.of()), settings)) {
      boolean isBinary = InputFormat.resolveFormat(storage, file, settings).isBinary();
      var range = new InputSplit.Range(file, 0, isBinary ? 1 : file.length());
      try (RangeSource<RowBatch> source = input.openRange(range, projection, filter)) {
        for (int count = 0; count < (readsRows || isBinary ? MAX_PROBED_BATCH_COUNT : 0); count++) {
          if (source.readNext() == null) {
            return true;
          }
        }
        filter.tallyColumns();
        return source instanceof TextRows rows && !rows.isJson();
      }
    } catch (SchemaException e) {
      throw StorageFailures.toTaskFailure(e);
    } catch (IOException _) {
      return false; // The file's own task retries or reports it.
    }
  }

  private Optional<SchemaException> findMismatch(
      InputFile file, JobSettings settings, Projection projection) {
    if (file.length() == 0
        || InputFormat.findNamedFormat(file, settings).orElse(null) == InputFormat.JSON) {
      return Optional.empty();
    }
    var firstByte = new InputSplit.Range(file, 0, 1);
    try (var input = new SplitInput(storage, new InputSplit(List.of(firstByte)), settings);
        RangeSource<RowBatch> _ =
            input.openRange(firstByte, projection, InputFilter.of(RowPredicate.TRUE))) {
      return Optional.empty();
    } catch (SchemaException e) {
      return Optional.of(e);
    } catch (IOException _) {
      return Optional.empty(); // The file's own task retries or reports it.
    }
  }
}
