package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.ClusterClient;
import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands of the README, from generated logs to verified totals. */
@Order(1)
class EndToEndIT {
  private static final Path ROLLUP = SharedCluster.EXAMPLES.resolve("BillingRollup.java");

  @TempDir static Path dataDirectory;
  @TempDir Path directory;
  private static Path events;
  private static List<String> expectedTotals;

  @BeforeAll
  static void generateEvents() throws IOException {
    events = dataDirectory.resolve("events");
    Path totals = dataDirectory.resolve("totals.tsv");
    Cli.runCommand(
            "generate", "--size", "12m", "--files", 3, "--output", events, "--expected", totals)
        .requireSuccess();
    expectedTotals = Files.readAllLines(totals).stream().sorted().toList();
    assertThat(expectedTotals).hasSizeGreaterThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"BillingRollup.java", "BillingRollupPlain.java"})
  void rollupEqualsTheSequentialRunAndTheGeneratorsTotals(String job) throws IOException {
    Path output =
        SharedCluster.runAndCompare(
            directory,
            SharedCluster.EXAMPLES.resolve(job),
            "--input",
            events,
            "--reducers",
            5,
            "--split-size",
            "1m");

    assertThat(SharedCluster.listNames(output)).hasSize(5);
    assertRollupTotals(output);
  }

  @Test
  void groupByUserListsEachUsersLinesInInputOrder() throws IOException {
    List<String> expected =
        SharedCluster.readRows(events).stream()
            .map(line -> line.split("\t", -1)[6] + "\t" + line)
            .sorted(Comparator.comparing(row -> row.substring(0, row.indexOf('\t'))))
            .toList();

    Path output =
        SharedCluster.runAndCompare(
            directory,
            SharedCluster.EXAMPLES.resolve("GroupByUser.java"),
            "--input",
            events,
            "--reducers",
            1,
            "--split-size",
            777_777);

    assertThat(SharedCluster.readRows(output)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_999, 2_000, 2_001})
  void tenRecordsReachThousandsOfMostlyEmptyPartitions(int reducerCount) throws IOException {
    List<String> words = IntStream.range(0, 10).mapToObj(i -> "word" + i).toList();
    Path input = Files.write(directory.resolve("words.txt"), words);

    Path output =
        SharedCluster.runAndCompare(
            directory,
            SharedCluster.EXAMPLES.resolve("WordCount.java"),
            "--input",
            input,
            "--reducers",
            reducerCount);

    assertThat(SharedCluster.listNames(output)).hasSize(reducerCount);
    assertThat(SharedCluster.readRows(output))
        .containsExactlyInAnyOrderElementsOf(words.stream().map(word -> word + "\t1").toList());
  }

  @Test
  void detachedJobIsListedAwaitedAndReattachedByItsId() throws IOException {
    ClusterClient client = SharedCluster.getClient();
    List<Object> command =
        List.of(
            "run",
            ROLLUP,
            "--input",
            events,
            "--output",
            directory.resolve("output"),
            "--job-id",
            "nightly");

    client.runCommand(command, "--detach").requireSuccess();
    client.runCommand("wait", "nightly").requireSuccess();

    assertRollupTotals(directory.resolve("output"));
    assertThat(client.runCommand("jobs").stdout()).contains("nightly");
    assertThat(client.runCommand("status", "nightly", "--json").parseJson().path("state").asText())
        .isEqualTo("COMMITTED");
    client.runCommand(command).requireSuccess();
    assertThat(client.runCommand(command, "--reducers", 9).exitCode()).isEqualTo(2);
  }

  @Test
  void localClusterStartsRestartsDeadNodesAndStops() throws IOException {
    Path clusterDirectory = directory.resolve("cluster");
    List<Object> start =
        List.of(
            "cluster", "start", "--workers", 2, "--slots", 1, "--dir", clusterDirectory, "--json");
    List<ProcessHandle> nodes;
    try {
      nodes = listProcesses(Cli.runCommand(start));
      assertThat(nodes).hasSize(3);
      assertThat(Files.getPosixFilePermissions(clusterDirectory.resolve("keys/admin.token")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      nodes.subList(0, 2).forEach(ProcessHandle::destroyForcibly);
      awaitExit(nodes.subList(0, 2));
      ProcessHandle survivor = nodes.getLast();

      nodes = listProcesses(Cli.runCommand(start));

      assertThat(nodes).hasSize(3).contains(survivor);
      Cli.runCommand(
              "run",
              ROLLUP,
              "--input",
              events,
              "--output",
              directory.resolve("output"),
              "--cluster",
              clusterDirectory)
          .requireSuccess();
      assertRollupTotals(directory.resolve("output"));
    } finally {
      Cli.runCommand("cluster", "stop", "--dir", clusterDirectory).requireSuccess();
    }
    awaitExit(nodes);
  }

  private static List<ProcessHandle> listProcesses(CommandResult clusterStatus) {
    return clusterStatus.requireSuccess().parseJson().findValues("pid").stream()
        .map(pid -> ProcessHandle.of(pid.asLong()).orElseThrow())
        .toList();
  }

  private static void awaitExit(List<ProcessHandle> processes) {
    Polling.waitUntil(
        processes + " have exited",
        () -> processes.stream().allMatch(process -> process.info().command().isEmpty()));
  }

  private static void assertRollupTotals(Path output) throws IOException {
    assertThat(SharedCluster.readRows(output).stream().sorted().toList()).isEqualTo(expectedTotals);
  }
}
