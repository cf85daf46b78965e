package dev.millrace.cli.run;

import static java.util.Objects.requireNonNullElse;

import dev.millrace.cli.submit.JobDefinition;
import dev.millrace.cli.submit.LocalArtifact;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.coordinator.http.api.JobSubmission;
import dev.millrace.format.encoding.TableSchema;
import dev.millrace.format.parquet.writer.TableBinding;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.StageSettings;
import dev.millrace.format.vector.ColumnNames;
import dev.millrace.runtime.bytecode.JarClasses;
import dev.millrace.runtime.bytecode.OutputCalls;
import dev.millrace.runtime.javajob.JobClass;
import dev.millrace.runtime.javajob.JobClassLoader;
import dev.millrace.runtime.javajob.JobRows;
import dev.millrace.runtime.output.BackfillFormatCheck;
import dev.millrace.runtime.output.OutputOptions;
import dev.millrace.runtime.python.PythonProgram;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.catalog.TableTarget;
import dev.millrace.table.catalog.TableUri;
import dev.millrace.table.layout.BackfillSettings;
import dev.millrace.table.pipeline.PipelineGraph;
import java.io.IOException;
import java.lang.constant.ClassDesc;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Recognizes a backfill, and refuses before any task runs a job whose rows cannot fit its output.
 */
final class OutputLayout {
  private final JobDefinition job;
  private final JobSettings settings;
  private final List<String> partitionColumns;

  /** The trailing {@code COLUMN=VALUE} components of the output path. */
  private final List<String> pathPartitions = new ArrayList<>();

  private final String tableName;
  private final boolean writesTable;

  /** The names that the published rows may have, once checkRows has run; empty if unknown. */
  private final Set<String> columnNames = new HashSet<>();

  /** The possible lines of {@link TableTarget#COLUMNS_SETTING}, once checkRows has run. */
  private final Set<List<String>> tableColumns = new HashSet<>();

  private OutputLayout(JobDefinition job) {
    StoragePath path = StoragePath.parse(requireNonNullElse(job.outputUri(), "/"));
    try {
      path =
          path.isLocal() && !path.isPartition()
              ? new FileStorage().resolveCanonicalPath(path)
              : path;
    } catch (StorageException _) {
      // The client needs no access to the output, and the submission reports an invalid path.
    }
    for (; path.isPartition(); path = path.getParent()) {
      pathPartitions.addFirst(path.getName());
    }
    tableName = path.getName();
    writesTable = TableUri.isTable(requireNonNullElse(job.outputUri(), "/"));
    // If the output holds one stage, the coordinator takes its partition columns for the job's.
    Map<String, String> values = new TreeMap<>(job.program().settings());
    PipelineGraph.fromSettings(values).stream()
        .flatMap(graph -> graph.stages().stream())
        .filter(
            stage -> writesTable || (!pathPartitions.isEmpty() && stage.name().equals(tableName)))
        .flatMap(
            stage ->
                Stream.ofNullable(stage.settings().get(BackfillSettings.PARTITION_COLUMNS_SETTING)))
        .forEach(columns -> values.put(BackfillSettings.PARTITION_COLUMNS_SETTING, columns));
    this.job = job.withSettings(values);
    settings = new JobSettings(values);
    partitionColumns = OutputOptions.fromSettings(settings).partitionColumns();
  }

  /** Returns {@code job}, with the settings of a backfill if its output is a partition. */
  static JobDefinition prepareJob(JobDefinition job, boolean isSequential) throws IOException {
    try {
      var layout = new OutputLayout(job);
      JobDefinition prepared = layout.addBackfill();
      layout.checkRows(PipelineGraph.fromSettings(prepared.program().settings()));
      // A cluster's client may be unable to reach HDFS, and would wait for Hadoop's retries.
      if (!BackfillSettings.getPartition(prepared.program().settings()).isEmpty()
          && (isSequential
              || StoragePath.parse(requireNonNullElse(job.outputUri(), "/")).isLocal())) {
        layout.checkTableFormat();
      }
      Map<String, String> values = new TreeMap<>(prepared.program().settings());
      if (layout.writesTable && layout.tableColumns.size() == 1) {
        values.put(
            TableTarget.COLUMNS_SETTING, String.join("\n", layout.tableColumns.iterator().next()));
      }
      return prepared.withSettings(values);
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, e.getMessage(), e);
    }
  }

  private JobDefinition addBackfill() {
    List<String> named =
        pathPartitions.stream()
            .dropWhile(name -> !hasColumn(partitionColumns, getColumn(name)))
            .toList();
    if (named.isEmpty()) {
      return job;
    }
    String partition = String.join("/", named);
    List<String> columns = named.stream().map(OutputLayout::getColumn).toList();
    if (Collections.indexOfSubList(partitionColumns, columns) != 0) {
      throw new IllegalArgumentException(
          "--output names the partition %s, so --partition-by must start with %s"
              .formatted(partition, String.join(",", columns)));
    }
    Map<String, String> values = new TreeMap<>(settings.values());
    values.put(BackfillSettings.SETTING, partition + "/");
    PipelineGraph.fromSettings(values)
        .ifPresent(
            graph -> {
              values.keySet().removeAll(graph.toSettings().keySet());
              values.putAll(selectBackfilledStage(graph, partition).toSettings());
            });
    return job.withSettings(values);
  }

  /** Returns a graph that publishes only the stage whose table holds the output. */
  private PipelineGraph selectBackfilledStage(PipelineGraph graph, String partition) {
    if (graph.stages().stream()
        .noneMatch(stage -> stage.isPublished() && stage.name().equals(tableName))) {
      throw new IllegalArgumentException(
          "a pipeline backfills OUTPUT/STAGE/%s, but it publishes no stage named \"%s\""
              .formatted(partition, tableName));
    }
    List<PipelineGraph.Stage> needed = new ArrayList<>();
    for (PipelineGraph.Stage stage : graph.stages().reversed()) {
      boolean isPublished = stage.name().equals(tableName);
      if (isPublished
          || needed.stream()
              .anyMatch(later -> later.uses(PipelineGraph.Source.forStage(stage.name())))) {
        var stageSettings =
            new StageSettings(new JobSettings(stage.settings()))
                .withName(stage.name(), isPublished);
        needed.addFirst(
            new PipelineGraph.Stage(
                stage.name(),
                stage.sources(),
                stage.lookups(),
                stage.reducerCount(),
                isPublished,
                stageSettings.settings().values()));
      }
    }
    return new PipelineGraph(needed);
  }

  private void checkRows(Optional<PipelineGraph> graph) throws IOException {
    if (graph.isEmpty() && partitionColumns.isEmpty() && pathPartitions.isEmpty() && !writesTable) {
      return;
    }
    if (graph.isPresent() || settings.getJobClassName().isPresent()) {
      checkJavaStages(
          graph
              .map(PipelineGraph::stages)
              .orElseGet(
                  () ->
                      List.of(
                          new PipelineGraph.Stage(
                              "", List.of(), List.of(), null, true, settings.values()))));
      return;
    }
    Optional<TableSchema> declared = OutputOptions.fromSettings(settings).findDeclaredSchema();
    List<String> names =
        declared.map(TableSchema::names).orElse(PythonProgram.listOutputColumnNames(settings));
    tableColumns.add(
        declared
            .map(schema -> TableBinding.describeColumns(schema, true))
            .orElse(names.stream().map(":"::concat).toList()));
    if (!names.isEmpty()) {
      checkPartitionColumns(partitionColumns, List.of(names));
      checkNoPathColumn(names);
    }
  }

  /** A single job is one stage without a name. */
  private void checkJavaStages(List<PipelineGraph.Stage> stages) throws IOException {
    List<Path> classPath =
        Stream.concat(Stream.of(JobSettings.JAR_ARTIFACT_NAME), settings.getLibraryNames().stream())
            .flatMap(
                name ->
                    job.program().artifacts().stream()
                        .filter(artifact -> artifact.name().equals(name)))
            .map(LocalArtifact::path)
            .toList();
    Path jar = classPath.getFirst();
    JarClasses classes = JarClasses.readJar(jar, name -> !name.startsWith("META-INF/"));
    try (var loader = new JobClassLoader(classPath)) {
      for (PipelineGraph.Stage stage : stages) {
        String className = new JobSettings(stage.settings()).getJobClassName().orElseThrow();
        checkStage(
            stage,
            JobClass.inspect(loader.loadClass(className)),
            OutputCalls.listCalls(jar, classes, className));
      }
    } catch (ClassNotFoundException | TypeNotPresentException | LinkageError e) {
      throw new IllegalArgumentException("cannot load a class of the job: " + e, e);
    }
  }

  private void checkStage(
      PipelineGraph.Stage stage, JobClass jobClass, List<List<ClassDesc>> writeCalls) {
    var rows = new JobRows(jobClass, writeCalls);
    var stageSettings = new StageSettings(new JobSettings(stage.settings()));
    boolean hasReducers = stage.chooseReducerCount(job.reducerCount(), 1) > 0;
    try {
      if (hasReducers && stageSettings.keepsResult()) {
        rows.checkResultType(stageSettings);
      }
      if (stage.isPublished()) {
        var merged =
            new JobSettings(PipelineGraph.mergeSettings(settings.values(), stage.settings()));
        OutputOptions options = OutputOptions.fromSettings(merged);
        Optional<TableSchema> declared = options.findDeclaredSchema();
        List<TableSchema> schemas =
            declared
                .map(List::of)
                .orElseGet(
                    () ->
                        rows.listPossibleSchemas(hasReducers).stream()
                            .map(options::spellNames)
                            .toList());
        List<List<String>> possibleColumns = schemas.stream().map(TableSchema::names).toList();
        for (TableSchema schema : writesTable ? schemas : List.<TableSchema>of()) {
          tableColumns.add(
              TableBinding.describeColumns(schema, declared.isPresent() || rows.hasExactTypes()));
        }
        checkPartitionColumns(options.partitionColumns(), possibleColumns);
        if (stage.name().isEmpty() || stage.name().equals(tableName)) {
          checkNoPathColumn(
              possibleColumns.isEmpty() ? rows.listGroupColumns() : possibleColumns.getFirst());
        }
      }
    } catch (IllegalArgumentException e) {
      throw stage.name().isEmpty()
          ? e
          : new IllegalArgumentException("stage " + stage.name() + ": " + e.getMessage(), e);
    }
  }

  private void checkTableFormat() {
    if (job.outputUri() != null && job.overwrite() != JobSubmission.Overwrite.ALL) {
      boolean isJava =
          settings.getJobClassName().isPresent()
              || PipelineGraph.fromSettings(settings.values()).isPresent();
      try (FileSystem storage = new RoutingStorage()) {
        new BackfillFormatCheck(
                OutputOptions.fromSettings(settings),
                isJava && columnNames.isEmpty() ? null : columnNames)
            .checkTable(storage, StoragePath.parse(job.outputUri()));
      } catch (StorageException _) {
        // The client needs no access to the output, because the tasks repeat the check.
      }
    }
  }

  private void checkPartitionColumns(List<String> names, List<List<String>> possibleColumns) {
    possibleColumns.forEach(columnNames::addAll);
    for (String name : names) {
      if (!possibleColumns.isEmpty()
          && possibleColumns.stream().noneMatch(columns -> hasColumn(columns, name))) {
        throw new IllegalArgumentException(
            "--partition-by "
                + name
                + " is none of the columns "
                + String.join(", ", possibleColumns.getFirst()));
      }
    }
  }

  /** The files of a table omit its partition columns, so such a column would shift the others. */
  private void checkNoPathColumn(List<String> columns) {
    for (String partition : pathPartitions) {
      String name = getColumn(partition);
      if (hasColumn(columns, name) && !hasColumn(partitionColumns, name)) {
        throw new IllegalArgumentException(
            "--output names the partition %s, and the rows have that column too; pass --partition-by %s, or choose a directory name without ="
                .formatted(partition, name));
      }
    }
  }

  private static String getColumn(String partition) {
    return partition.substring(0, partition.indexOf('='));
  }

  private static boolean hasColumn(List<String> columns, String name) {
    return columns.stream()
        .map(ColumnNames::normalizeName)
        .anyMatch(ColumnNames.normalizeName(name)::equals);
  }
}
