package dev.millrace.engine.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.Mapper;
import dev.millrace.api.Pipeline;
import dev.millrace.format.reader.ColumnCheck;
import dev.millrace.format.reader.InputFormat;
import dev.millrace.format.reader.SplitInput;
import dev.millrace.format.record.BadRecordSink;
import dev.millrace.format.record.InputOption;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.javajob.JavaProgramLoader;
import dev.millrace.runtime.javajob.JobClass;
import dev.millrace.runtime.javajob.PipelineBuilder;
import dev.millrace.runtime.javajob.RegionalDefaults;
import dev.millrace.runtime.program.JobProgram;
import dev.millrace.runtime.sequential.SequentialRunner;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.LocalTrees;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.layout.IncompleteNames;
import dev.millrace.table.listing.InputLister;
import dev.millrace.table.manifest.InputSplit;
import dev.millrace.table.pipeline.PipelineGraph;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job on small inputs inside a unit test, with the engine's own parsing, key order and
 * formatting. Each input file is one split. As on a worker, each task has UTC, {@code Locale.ROOT}
 * and the initial static state of private copies of the job's classes.
 *
 * {@snippet :
 * JobResult result = new JobTester(WordCount.class).addLines("b a", "a").runJob();
 * assertEquals(List.of("a\t2", "b\t1"), result.getRows());
 * }
 */
public final class JobTester {
  private final Class<?> jobClass;
  private final Map<String, byte[]> inputFiles = new TreeMap<>();
  private final Map<String, Map<String, byte[]>> namedInputs = new TreeMap<>();
  private final Map<String, byte[]> sideFiles = new TreeMap<>();
  private final Map<String, String> parameters = new TreeMap<>();
  private JobSettings settings;
  private @Nullable Integer reducerCount;
  private long maxBadRecords;

  public JobTester(Class<? extends Mapper<?, ?, ?>> jobClass) {
    this(jobClass, new JobSettings(Map.of()));
  }

  private JobTester(Class<?> jobClass, JobSettings settings) {
    this.jobClass = jobClass;
    // A test has no jar to analyze, and no faults to survive.
    this.settings = settings.withConfinement(true);
  }

  /** Returns a tester on which {@link #runPipeline} runs {@code pipelineClass}. */
  public static JobTester forPipeline(Class<? extends Pipeline> pipelineClass) {
    return new JobTester(
        pipelineClass, new JobSettings(PipelineBuilder.buildGraph(pipelineClass).toSettings()));
  }

  /** Adds an input file that holds {@code lines} and sorts after those of earlier calls. */
  public JobTester addLines(String... lines) {
    return addInputFile("input-%05d".formatted(inputFiles.size()), String.join("\n", lines));
  }

  /** Adds an input file at a relative path, such as {@code clicks/a.tsv}. */
  public JobTester addInputFile(String path, String content) {
    return addInputFile(path, content.getBytes(UTF_8));
  }

  public JobTester addInputFile(String path, byte[] content) {
    inputFiles.put(path, content.clone());
    return this;
  }

  /** Adds a file to the input of a pipeline that {@code --named-input} would give. */
  public JobTester addNamedInputFile(String inputName, String path, String content) {
    return addNamedInputFile(inputName, path, content.getBytes(UTF_8));
  }

  public JobTester addNamedInputFile(String inputName, String path, byte[] content) {
    namedInputs.computeIfAbsent(inputName, _ -> new TreeMap<>()).put(path, content.clone());
    return this;
  }

  public JobTester addSideFile(String name, String content) {
    sideFiles.put(name, content.getBytes(UTF_8));
    return this;
  }

  public JobTester setParameter(String name, String value) {
    parameters.put(name, value);
    return this;
  }

  /** Treats the first line of each input file as column names. */
  public JobTester enableHeader() {
    settings = settings.withHeader(true);
    return this;
  }

  /** Declares the format of all input files. By default, suffixes and magic numbers decide. */
  public JobTester setInputFormat(InputFormat format) {
    settings = format.addToSettings(settings);
    return this;
  }

  /** Sets an option as on the command line: {@code VALUE}, or {@code NAME=VALUE} in a pipeline. */
  public JobTester setInputOption(InputOption option, String argument) {
    settings = option.addToSettings(settings, argument);
    return this;
  }

  /** Sets the number of reducers. The default is 1, or 0 for a map-only job. */
  public JobTester setReducerCount(int reducerCount) {
    this.reducerCount = reducerCount;
    return this;
  }

  public JobTester setMaxBadRecords(long maxBadRecords) {
    this.maxBadRecords = maxBadRecords;
    return this;
  }

  /**
   * Runs the job.
   *
   * @throws IllegalArgumentException if the class is not a valid job
   * @throws TaskFailure if the job fails
   */
  public JobResult runJob() {
    return runIsolated(this::runInDirectory);
  }

  /**
   * Runs the pipeline. Returns the rows of each published stage by its name, each with the counters
   * and the skipped records of the whole pipeline.
   *
   * @throws TaskFailure if a stage fails
   */
  public Map<String, JobResult> runPipeline() {
    return runIsolated(
        directory -> {
          writeFiles(sideFiles, directory.resolve("artifacts"));
          Map<String, List<StoragePath>> inputs = new TreeMap<>();
          inputs.put(
              PipelineGraph.DEFAULT_INPUT, writeFiles(inputFiles, directory.resolve("input")));
          for (Map.Entry<String, Map<String, byte[]>> input : namedInputs.entrySet()) {
            inputs.put(
                input.getKey(),
                writeFiles(input.getValue(), directory.resolve("input-" + inputs.size())));
          }
          return new PipelineTestRun(jobClass, parameters, inputs, directory)
              .runStages(settings, reducerCount, maxBadRecords);
        });
  }

  private static <T> T runIsolated(IOFunction<Path, T> body) {
    RegionalDefaults testDefaults = RegionalDefaults.readFromJvm();
    try {
      Path directory = Files.createTempDirectory("millrace-test");
      try {
        return body.apply(directory);
      } finally {
        testDefaults.applyToJvm();
        LocalTrees.deleteTree(directory);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private JobResult runInDirectory(Path directory) throws IOException {
    Path artifactDirectory = directory.resolve("artifacts");
    writeFiles(sideFiles, artifactDirectory);
    List<StoragePath> inputPaths = writeFiles(inputFiles, directory.resolve("input"));
    var storage = new RoutingStorage();
    int partitionCount =
        Objects.requireNonNullElse(reducerCount, JobClass.inspect(jobClass).isMapOnly() ? 0 : 1);
    List<List<String>> files = new ArrayList<>();
    List<String> badRecords = new ArrayList<>();
    BadRecordSink badRecordSink = (_, _, record, _) -> badRecords.add(new String(record, UTF_8));
    try (JobProgram program =
            JavaProgramLoader.copyProgram(jobClass, parameters, artifactDirectory);
        var runner = new SequentialRunner(program, partitionCount, maxBadRecords, directory)) {
      runner.applySettings(settings, storage);
      List<InputFile> pinnedFiles = InputLister.pinInputs(storage, inputPaths).files();
      JobSettings jobSettings = JobClass.inspect(jobClass).addToSettings(settings);
      new ColumnCheck(storage, _ -> pinnedFiles, _ -> true).checkJob(jobSettings);
      runner.applySettings(jobSettings, storage);
      int splitIndex = 0;
      for (InputFile file : pinnedFiles) {
        var split = new InputSplit(List.of(new InputSplit.Range(file, 0, file.length())));
        try (var input = new SplitInput(storage, split, settings)) {
          if (partitionCount == 0) {
            runner.mapSplitToRows(splitIndex++, input, badRecordSink, createFile(files));
          } else {
            runner.mapSplit(splitIndex++, input, badRecordSink);
          }
        }
      }
      runner.checkColumnsFound();
      for (int partition = 0; partition < partitionCount; partition++) {
        runner.reducePartition(partition, createFile(files));
      }
      return new JobResult(files, runner.sumCounters(), badRecords);
    }
  }

  private static RowSink createFile(List<List<String>> files) {
    List<String> rows = new ArrayList<>();
    files.add(rows);
    return (bytes, offset, length, _) ->
        rows.addAll(List.of(new String(bytes, offset, length - 1, UTF_8).split("\n", -1)));
  }

  private static List<StoragePath> writeFiles(Map<String, byte[]> files, Path directory)
      throws IOException {
    List<StoragePath> paths = new ArrayList<>();
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      Path path = directory.resolve(file.getKey()).normalize();
      if (!path.startsWith(directory)) {
        throw new IllegalArgumentException(
            "path " + file.getKey() + " must be relative and without \"..\"");
      }
      PathUtils.createParentDirectories(path);
      Files.write(path, file.getValue());
      paths.add(IncompleteNames.spellOutBase(StoragePath.of(directory), StoragePath.of(path)));
    }
    return paths;
  }
}
