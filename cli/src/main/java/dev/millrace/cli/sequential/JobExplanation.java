package dev.millrace.cli.sequential;

import static dev.millrace.cli.support.Formats.formatCount;
import static dev.millrace.protocol.config.ByteSizes.formatBytes;

import dev.millrace.cli.submit.JobDefinition;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Table;
import dev.millrace.format.filter.InputFilter;
import dev.millrace.format.parquet.ReadEstimate;
import dev.millrace.format.reader.InputFormat;
import dev.millrace.format.record.InputOption;
import dev.millrace.format.record.InputTally;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.vector.Field;
import dev.millrace.format.vector.InputColumns;
import dev.millrace.runtime.sequential.SequentialWriter.Tasks;
import dev.millrace.storage.InputFile;
import dev.millrace.table.manifest.InputManifest;
import dev.millrace.table.pipeline.InputPredicates;
import dev.millrace.table.pipeline.PipelineGraph;
import dev.millrace.table.pipeline.StageSizing;
import dev.millrace.table.predicate.RowPredicate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** What a job would read, as planned on this machine. A single job has one stage. */
public record JobExplanation(List<Stage> stages) {
  /**
   * A count is null if it depends on the size of an earlier stage's result.
   *
   * @param readsStages the stages whose results it maps or looks up
   */
  public record Stage(
      String name,
      @Nullable Integer mapCount,
      @Nullable Integer reducerCount,
      boolean published,
      List<String> readsStages,
      List<Input> inputs) {}

  /**
   * One input of a stage.
   *
   * @param fileBytes the length of the files that are not pruned
   * @param readBytes what is read of them: in Parquet, some columns of some row groups
   * @param files null unless they were asked for
   */
  public record Input(
      String name,
      @Nullable String where,
      long fileCount,
      long fileBytes,
      long readBytes,
      long rowGroupCount,
      long prunedFileCount,
      long prunedFileBytes,
      long prunedRowGroupCount,
      @Nullable List<String> files) {}

  /** Applies the checks of a submission, and reads listings, headers and footers. */
  public static JobExplanation explainJob(
      JobDefinition definition, boolean listsFiles, boolean printsJson)
      throws IOException, InterruptedException, ExecutionException {
    new InputPreflight(definition, _ -> true).checkColumns(printsJson, Long.MAX_VALUE);
    try (var job = new SequentialJob(definition)) {
      var source = new PipelineGraph.Source(false, PipelineGraph.DEFAULT_INPUT);
      List<Stage> stages = new ArrayList<>();
      for (PipelineGraph.Stage stage :
          PipelineGraph.fromSettings(job.settings.values())
              .map(PipelineGraph::stages)
              .orElse(
                  List.of(
                      new PipelineGraph.Stage(
                          definition.program().name(),
                          List.of(source),
                          List.of(),
                          null,
                          true,
                          Map.of())))) {
        stages.add(explainStage(job, stage, listsFiles));
      }
      return new JobExplanation(stages);
    }
  }

  private static Stage explainStage(
      SequentialJob job, PipelineGraph.Stage stage, boolean listsFiles)
      throws IOException, InterruptedException {
    var merged =
        new JobSettings(PipelineGraph.mergeSettings(job.settings.values(), stage.settings()));
    List<String> readStages = new ArrayList<>();
    List<Input> inputs = new ArrayList<>();
    int mapCount = 0;
    int reducerCount = 1;
    for (int index = 0; index < stage.sources().size(); index++) {
      String name = stage.sources().get(index).name();
      if (stage.sources().get(index).isStage()) {
        readStages.add(name);
        continue;
      }
      InputManifest manifest = job.getManifest(name);
      JobSettings settings = InputOption.selectInput(merged, name);
      ReadEstimate estimate =
          estimateFiles(
              job,
              manifest.files(),
              settings,
              index,
              InputPredicates.getPredicate(merged.values(), name));
      inputs.add(
          new Input(
              InputOption.findSelectedInput(settings).orElseThrow(),
              InputOption.WHERE.findValue(settings).orElse(null),
              manifest.files().size(),
              manifest.getTotalBytes(),
              estimate.readBytes(),
              estimate.rowGroupCount(),
              manifest.prunedFileCount(),
              manifest.prunedBytes(),
              estimate.prunedRowGroupCount(),
              listsFiles
                  ? manifest.files().stream().map(file -> file.path().toString()).toList()
                  : null));
      Tasks tasks = job.planTasks(manifest.files());
      mapCount += tasks.splits().size();
      reducerCount = Math.max(reducerCount, tasks.reducerCount());
    }
    Optional<PipelineGraph> graph = PipelineGraph.fromSettings(job.settings.values());
    if (graph.isPresent()
        && StageSizing.hasFreeReducerCount(
            StageSizing.selectSettings(
                graph.get(), stage, job.definition.reducerCount(), job.definition.maxBadRecords()),
            reducerCount)) {
      reducerCount = -1; // The cluster chooses.
    }
    boolean isKnown = readStages.isEmpty();
    stage.lookups().stream().filter(name -> !readStages.contains(name)).forEach(readStages::add);
    reducerCount =
        stage.chooseReducerCount(job.definition.reducerCount(), isKnown ? reducerCount : -1);
    return new Stage(
        stage.name(),
        isKnown ? mapCount : null,
        reducerCount < 0 ? null : reducerCount,
        stage.isPublished(),
        readStages,
        inputs);
  }

  private static ReadEstimate estimateFiles(
      SequentialJob job,
      List<InputFile> files,
      JobSettings settings,
      int sourceIndex,
      RowPredicate predicate)
      throws InterruptedException {
    List<Field> fields = InputColumns.getColumns(settings, sourceIndex);
    // Each thread mostly waits for storage.
    try (var pool = Executors.newFixedThreadPool(64)) {
      List<Future<ReadEstimate>> estimates = new ArrayList<>();
      for (InputFile file : files) {
        estimates.add(
            pool.submit(
                () ->
                    fields.isEmpty()
                            || InputFormat.resolveFormat(job.storage, file, settings)
                                != InputFormat.PARQUET
                        ? new ReadEstimate(file.length(), 0, 0)
                        : ReadEstimate.readFooter(
                            job.storage,
                            file,
                            fields,
                            new InputFilter(predicate, fields, settings, new InputTally()))));
      }
      ReadEstimate sum = ReadEstimate.ZERO;
      for (Future<ReadEstimate> estimate : estimates) {
        sum = sum.add(estimate.get());
      }
      return sum;
    } catch (ExecutionException e) {
      throw new CommandException(
          ExitCode.FAILED, Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }

  public String formatText() {
    var table = new Table();
    for (Stage stage : stages) {
      table.addRow("Stage", stage.name() + (stage.published() ? "" : " (not published)"));
      table.addRow(
          "  Tasks",
          formatTasks(stage.mapCount(), "map")
              + ", "
              + formatTasks(stage.reducerCount(), "reducer"));
      stage.readsStages().forEach(name -> table.addRow("  Source", "the result of stage " + name));
      stage.inputs().forEach(input -> addInput(table, input));
    }
    return table.toString();
  }

  private static String formatTasks(@Nullable Integer count, String noun) {
    return count == null ? noun + "s by the source's size" : formatCount(count, noun);
  }

  private static void addInput(Table table, Input input) {
    table.addRow(
        "  Source", input.name() + (input.where() == null ? "" : " where " + input.where()));
    boolean hasRowGroups = input.rowGroupCount() + input.prunedRowGroupCount() > 0;
    table.addRow(
        "    Read",
        "%s of %s in %s%s"
            .formatted(
                formatBytes(input.readBytes()),
                formatBytes(input.fileBytes()),
                formatCount(input.fileCount(), "file"),
                hasRowGroups ? ", " + formatCount(input.rowGroupCount(), "row group") : ""));
    table.addRow(
        "    Pruned",
        "%s in %s%s"
            .formatted(
                formatBytes(input.prunedFileBytes()),
                formatCount(input.prunedFileCount(), "file"),
                hasRowGroups
                    ? ", and "
                        + formatCount(input.prunedRowGroupCount(), "row group")
                        + " of the others"
                    : ""));
    if (input.files() != null) {
      input.files().forEach(uri -> table.addRow("    File", uri));
    }
  }
}
