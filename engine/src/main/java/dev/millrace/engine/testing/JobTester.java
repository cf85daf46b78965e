package dev.millrace.engine.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.MapOnlyJob;
import dev.millrace.api.Mapper;
import dev.millrace.api.Reducer;
import dev.millrace.engine.format.InputFormat;
import dev.millrace.engine.format.SplitInput;
import dev.millrace.engine.javajob.JavaProgramLoader;
import dev.millrace.engine.javajob.RegionalDefaults;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.InputManifest;
import dev.millrace.storage.InputSplit;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.LocalTrees;
import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.io.file.PathUtils;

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
  private final Map<String, byte[]> sideFiles = new TreeMap<>();
  private final Map<String, String> parameters = new TreeMap<>();
  private JobSettings settings = new JobSettings(Map.of());
  private int reducerCount;
  private long maxBadRecords;

  public JobTester(Class<? extends Mapper<?, ?, ?>> jobClass) {
    this.jobClass = jobClass;
    this.reducerCount =
        MapOnlyJob.class.isAssignableFrom(jobClass) || !Reducer.class.isAssignableFrom(jobClass)
            ? 0
            : 1;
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

  /** Sets the number of reducers. The default is 1, or 0 for a {@link MapOnlyJob}. */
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
    RegionalDefaults testDefaults = RegionalDefaults.readFromJvm();
    try {
      Path directory = Files.createTempDirectory("millrace-test");
      try {
        return runInDirectory(directory);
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
    try (JobProgram program =
        JavaProgramLoader.copyProgram(jobClass, parameters, artifactDirectory)) {
      var run = new InMemoryRun(program, reducerCount, maxBadRecords, directory);
      for (InputFile file : InputManifest.pinInputs(storage, inputPaths).files()) {
        var split = new InputSplit(List.of(new InputSplit.Range(file, 0, file.length())));
        try (var reader = new SplitInput(storage, split, settings)) {
          run.mapSplit(reader);
        }
      }
      return run.reducePartitions();
    }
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
      paths.add(StoragePath.of(Files.write(path, file.getValue())));
    }
    return paths;
  }
}
