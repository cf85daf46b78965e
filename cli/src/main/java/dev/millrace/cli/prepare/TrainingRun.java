package dev.millrace.cli.prepare;

import dev.millrace.cli.Main;
import dev.millrace.cli.cluster.TemporaryCluster;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.Distribution;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Polling;
import dev.millrace.cli.support.TemporaryDirectory;
import dev.millrace.protocol.config.ConfigKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs typical commands on a temporary cluster while each JVM records the classes that it uses. */
final class TrainingRun {
  private static final int RECORD_COUNT = 40_000;
  private static final List<String> EXAMPLES =
      List.of("BillingRollup", "BillingRollupPlain", "BillingRollupStrings", "GroupByUser");
  private static final Duration EXECUTOR_EXIT_TIMEOUT = Duration.ofMinutes(10);

  private final Path directory;
  private final TemporaryCluster cluster;

  private TrainingRun(Path directory, TemporaryCluster cluster) {
    this.directory = directory;
    this.cluster = cluster;
  }

  static void runCommands(Path executorCacheFile) throws IOException {
    try (var directory = TemporaryDirectory.create()) {
      // An argument file allows spaces in the path.
      Path optionFile = directory.getPath().resolve("executor.options");
      Path cacheOutput = directory.getPath().resolve("executor.aot");
      Files.writeString(optionFile, "\"-XX:AOTCacheOutput=" + cacheOutput + "\"\n");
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
    Files.write(
        directory.resolve("input"),
        IntStream.range(0, RECORD_COUNT).mapToObj(TrainingRun::formatRecord).toList());
    for (String name : EXAMPLES) {
      runJob(
          name, Distribution.getRootDirectory().resolve("examples/" + name + ".java").toString());
    }
    runJob("streaming", "--mapper=cat", "--reducer=cat", "--json");
    for (String command : List.of("status", "wait", "logs", "verify")) {
      runCommand(List.of(command, EXAMPLES.getFirst()));
    }
    runCommand(List.of("jobs"));
    runCommand(List.of("workers"));
  }

  private void runJob(String jobId, String... programArguments) {
    List<String> arguments =
        new ArrayList<>(List.of("run", "--job-id=" + jobId, "--reducers=3", "--split-size=512k"));
    arguments.addAll(List.of(programArguments));
    arguments.add("--input=" + directory.resolve("input"));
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

  /** Returns a line with the fields that the examples read. */
  private static String formatRecord(int index) {
    return index
        + "\t2027-01-01T"
        + (10 + index % 7)
        + ":00:00Z\t"
        + (index % 9 == 0 ? "click" : "impression")
        + ("\t" + index % 997).repeat(9);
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
    if (!Polling.waitUntil(EXECUTOR_EXIT_TIMEOUT, () -> !executor.isAlive())) {
      throw new CommandException(ExitCode.FAILED, "the training executor did not exit");
    }
  }
}
