package dev.millrace.engine.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.format.reader.ColumnCheck;
import dev.millrace.format.record.JobSettings;
import dev.millrace.runtime.javajob.JavaProgramLoader;
import dev.millrace.runtime.sequential.SequentialPipeline;
import dev.millrace.runtime.sequential.SequentialWriter;
import dev.millrace.runtime.sequential.TaskHost;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.listing.InputLister;
import dev.millrace.table.manifest.InputSplit;
import dev.millrace.table.pipeline.PipelineGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One {@link JobTester} run of a pipeline. Each file is one split, and a stage has one reducer. */
final class PipelineTestRun implements SequentialPipeline.Environment {
  private final FileSystem storage = new RoutingStorage();
  private final Class<?> pipelineClass;
  private final Map<String, String> parameters;
  private final Map<String, List<StoragePath>> inputs;
  private final Path directory;

  PipelineTestRun(
      Class<?> pipelineClass,
      Map<String, String> parameters,
      Map<String, List<StoragePath>> inputs,
      Path directory) {
    this.pipelineClass = pipelineClass;
    this.parameters = parameters;
    this.inputs = inputs;
    this.directory = directory;
  }

  Map<String, JobResult> runStages(
      JobSettings settings, @Nullable Integer reducerCount, long maxBadRecords) throws IOException {
    PipelineGraph graph =
        PipelineGraph.fromSettings(settings.values())
            .orElseThrow(() -> new IllegalStateException("runPipeline needs forPipeline"));
    new ColumnCheck(storage, this::pinInput, _ -> true).checkJob(settings);
    Path output = directory.resolve("output");
    Path skipped = directory.resolve("bad-records");
    SequentialWriter.Outcome outcome =
        new SequentialPipeline(storage, settings, this, reducerCount, maxBadRecords)
            .runStages(
                new SequentialWriter.Directories(StoragePath.of(output), StoragePath.of(skipped)),
                StoragePath.of(directory),
                directory);
    List<String> badRecords = new ArrayList<>();
    for (PipelineGraph.Stage stage : graph.stages()) {
      readFiles(skipped.resolve(stage.name()))
          .forEach(lines -> lines.forEach(line -> addSavedLine(line, badRecords)));
    }
    Map<String, JobResult> results = new TreeMap<>();
    for (PipelineGraph.Stage stage : graph.stages()) {
      if (stage.isPublished()) {
        List<List<String>> files = readFiles(output.resolve(stage.name()));
        results.put(stage.name(), new JobResult(files, outcome.counters(), badRecords));
      }
    }
    return results;
  }

  @Override
  public List<InputFile> pinInput(String name) throws StorageException {
    List<StoragePath> paths = inputs.get(name);
    if (paths == null) {
      throw new IllegalArgumentException("the pipeline needs addNamedInputFile for " + name);
    }
    return paths.isEmpty() ? List.of() : InputLister.pinInputs(storage, paths).files();
  }

  @Override
  public SequentialWriter.Tasks planTasks(List<InputFile> files) {
    return new SequentialWriter.Tasks(
        files.stream()
            .map(file -> new InputSplit(List.of(new InputSplit.Range(file, 0, file.length()))))
            .toList(),
        1);
  }

  @Override
  public TaskHost createHost(JobSettings stageSettings) throws IOException {
    String className = stageSettings.getJobClassName().orElseThrow();
    try {
      return TaskHost.forProgram(
          JavaProgramLoader.copyProgram(
              Class.forName(className, false, pipelineClass.getClassLoader()),
              parameters,
              directory.resolve("artifacts")),
          storage,
          () -> {});
    } catch (ClassNotFoundException e) {
      throw new IOException("cannot load " + className, e);
    }
  }

  /** A saved line starts with a path, an offset and a reason, which are empty in a continuation. */
  private static void addSavedLine(String line, List<String> badRecords) {
    String[] fields = line.split("\t", 4);
    badRecords.add(fields[0].isEmpty() ? badRecords.removeLast() + "\n" + fields[3] : fields[3]);
  }

  private static List<List<String>> readFiles(Path parent) throws IOException {
    List<List<String>> files = new ArrayList<>();
    if (Files.exists(parent)) {
      try (Stream<Path> paths = Files.list(parent)) {
        for (Path path : paths.sorted().toList()) {
          List<String> lines = List.of(new String(Files.readAllBytes(path), UTF_8).split("\n", -1));
          files.add(lines.subList(0, lines.size() - 1));
        }
      }
    }
    return files;
  }
}
