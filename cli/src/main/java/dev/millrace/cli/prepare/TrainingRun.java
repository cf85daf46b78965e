package dev.millrace.cli.prepare;

import dev.millrace.cli.Main;
import dev.millrace.cli.cluster.TemporaryCluster;
import dev.millrace.cli.generate.Dataset;
import dev.millrace.cli.generate.DatasetWriter;
import dev.millrace.cli.generate.EventFormat;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.Distribution;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.ProcessPolling;
import dev.millrace.cli.support.TemporaryDirectory;
import dev.millrace.protocol.config.ConfigKeys;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.layout.IncompleteNames;
import dev.millrace.worker.executor.ExecutorTraining;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs typical commands on a temporary cluster while each JVM records the classes that it uses. */
record TrainingRun(Path directory, TemporaryCluster cluster) {
  private static final int FILE_COUNT = 3;
  private static final int SMALL_FILE_EVENT_COUNT = 30;

  /** Enough for the recorded profiles to cover the branches that large splits take. */
  private static final int LARGE_FILE_EVENT_COUNT = 80_000;

  private static final List<String> EXAMPLES =
      List.of("BillingRollup", "BillingRollupPlain", "GroupByUser");
  private static final Duration EXECUTOR_EXIT_TIMEOUT = Duration.ofMinutes(10);

  static void runCommands(Path executorCacheFile) throws IOException {
    try (var directory = TemporaryDirectory.create()) {
      // An argument file allows spaces in the path.
      Path optionFile = directory.getPath().resolve("executor.options");
      Path cacheOutput = directory.getPath().resolve("executor.aot");
      Files.writeString(
          optionFile,
          "\"-XX:AOTCacheOutput=%s\" \"-D%s=%s\"\n"
              .formatted(cacheOutput, ExecutorTraining.DIRECTORY_PROPERTY, directory.getPath()));
      Map<String, String> settings =
          Map.of(
              ConfigKeys.WORKER_SLOTS.name(),
              "1",
              ConfigKeys.WORKER_EXECUTOR_OPTIONS.name(),
              "@" + optionFile);
      try (var cluster = TemporaryCluster.start(1, settings)) {
        cluster.getClient();
        new TrainingRun(directory.getPath(), cluster).runJobsAndQueries();
        stopExecutor();
        Files.move(cacheOutput, executorCacheFile, StandardCopyOption.REPLACE_EXISTING);
        Main.runCommand("cluster", "start", "--dir=" + cluster.getDirectory());
        cluster.stopNodes(); // A node writes its recording when it exits.
      }
    }
  }

  private void runJobsAndQueries() throws IOException {
    Path largeInput = generateInput(LARGE_FILE_EVENT_COUNT);
    for (String name : EXAMPLES) {
      runExample(name, largeInput);
    }
    runExample("LogsToParquet", largeInput, "--output-format=parquet");
    runExample("BillingRollupTyped", directory.resolve("LogsToParquet"));
    // A method that is hot in training is compiled early in every executor that calls it at all.
    // For String.split that would take 0.2 s.
    Path smallInput = generateInput(SMALL_FILE_EVENT_COUNT);
    runExample("BillingRollupStrings", smallInput);
    runJob("streaming", smallInput, "--mapper=cat", "--reducer=cat", "--json");
    for (String command : List.of("status", "wait", "logs", "verify")) {
      runCommand(List.of(command, EXAMPLES.getFirst()));
    }
    runCommand(List.of("jobs"));
    runCommand(List.of("workers"));
  }

  private Path generateInput(int eventsPerFile) throws IOException {
    Path input = directory.resolve("input-" + eventsPerFile);
    var dataset =
        new Dataset(
            FILE_COUNT, eventsPerFile, Dataset.DEFAULT_CAMPAIGN_COUNT, Dataset.DEFAULT_SKEW, 0);
    try (var storage = new RoutingStorage()) {
      new DatasetWriter(dataset, EventFormat.TSV, storage).writeFiles(StoragePath.of(input), false);
    }
    return input;
  }

  private void runExample(String name, Path input, String... options) {
    Path source = Distribution.getRootDirectory().resolve("examples/" + name + ".java");
    runJob(
        name,
        input,
        Stream.concat(Stream.of(source.toString()), Stream.of(options)).toArray(String[]::new));
  }

  private void runJob(String jobId, Path input, String... programArguments) {
    List<String> arguments =
        new ArrayList<>(List.of("run", "--job-id=" + jobId, "--reducers=3", "--split-size=16m"));
    arguments.addAll(List.of(programArguments));
    arguments.add(
        "--input=" + IncompleteNames.spellOutBase(StoragePath.of(input), StoragePath.of(input)));
    arguments.add("--output=" + directory.resolve(jobId));
    runCommand(arguments);
  }

  private void runCommand(List<String> arguments) {
    String[] all =
        Stream.concat(arguments.stream(), Stream.of("--cluster=" + cluster.getDirectory()))
            .toArray(String[]::new);
    if (Main.runCommand(all) != 0) {
      throw new CommandException(ExitCode.FAILED, "the training command " + arguments + " failed");
    }
  }

  /** Ends the executor with SIGTERM, so that it writes its cache. Its worker would use SIGKILL. */
  private static void stopExecutor() {
    ProcessHandle executor =
        ProcessHandle.current()
            .children()
            .flatMap(ProcessHandle::children)
            .findFirst()
            .orElseThrow();
    executor.destroy();
    if (!ProcessPolling.waitUntil(EXECUTOR_EXIT_TIMEOUT, () -> !executor.isAlive())) {
      throw new CommandException(ExitCode.FAILED, "the training executor did not exit");
    }
  }
}
