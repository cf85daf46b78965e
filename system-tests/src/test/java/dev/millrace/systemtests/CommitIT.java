package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.ClusterClient;
import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backfills and the checks before a commit, on a cluster and in a sequential run. */
@Order(1)
class CommitIT {
  private static final String SOURCE =
      """
      import dev.millrace.api.*;
      import java.nio.file.*;
      public class Nightly implements Pipeline {
        record Key(Text dt, Text country) {}
        record Row(Text tier, long count) {}
        public void define(Graph graph) {
          Stage daily = graph.addStage("daily", Count.class, graph.getInput()).publish();
          LATER_STAGES
        }
        static class Count implements SumJob<Key, Long> {
          public void map(Line line, Emitter<Key, Long> output) {
            output.emit(new Key(line.getField(0), line.getField(1)), line.getField(2).parseLong());
          }
        }
        static class Tiers implements Mapper<KeyValue<Key, Long>, Key, Long>, Reducer<Key, Long> {
          public void map(KeyValue<Key, Long> row, Emitter<Key, Long> output) { output.emit(row.key(), row.value()); }
          public void reduce(Key key, Iterable<Long> values, Output output) {
            for (long value : values) {
              Row row = new Row(key.country(), value);
              output.write(row);
            }
          }
        }
        static class DamageResult extends Count {
          public void setUp(JobContext context) throws Exception {
            Path file;
            try (var paths = Files.walk(Path.of("DIRECTORY"))) {
              file = paths.filter(path -> path.toString().matches(".*/(stage-0|daily)/(.*/)?records/part-00000")).findAny().orElse(null);
            }
            if (file != null && context.getParameter("damage", "").equals("delete")) Files.deleteIfExists(file);
            else if (file != null) Files.write(file, new byte[0]);
          }
        }
        static class LookUp extends Count {
          public void setUp(JobContext context) throws Exception { context.loadLookup("daily", Key.class, Long.class); }
        }
        static class Damage extends Tiers {
          public void setUp(JobContext context) throws Exception {
            try (var paths = Files.walk(Path.of("DIRECTORY"))) {
              Files.writeString(paths.filter(path -> path.toString().matches(".*/(stage-0/.*/rows|daily)/part-00000")).findAny().orElseThrow(), "d1\\tUS\\t9\\n");
            }
          }
        }
      }
      """;
  private static final String TIERS = "graph.addStage(\"tiers\", Tiers.class, daily).publish();";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackfillWritesTheFilesOfAFullRun(boolean sequential) throws IOException {
    List<Object> job =
        List.of(
            writeJob(TIERS),
            "--partition-by",
            "dt,country",
            "--reducers",
            2,
            "--max-bad-records",
            1,
            "--overwrite");
    String day = "d1\tUS\t5\nd1\tnull\t6\n";
    runJob(sequential, job, "d1\tUS\t1\nd2\tUS\t2\n", "table").requireSuccess();

    assertThat(runJob(sequential, job, day + "d2\tUS\t9\n", "table/daily/dt=d1").stderr())
        .contains("names the partition dt=d1/, but a row belongs to dt=d2/");
    runJob(sequential, List.of(job, "--class", "Count"), day + "d1\tUS\tbad\n", "table/daily/dt=d1")
        .requireSuccess();
    runJob(sequential, job, day, "table/tiers/dt=d1").requireSuccess();
    Map<Path, String> backfilled = readParts();

    // The skipped record of the backfill is inside the table, and does not block this.
    runJob(sequential, job, day + "d2\tUS\t2\n", "table").requireSuccess();
    assertThat(backfilled).hasSize(6).isEqualTo(readParts());
    assertThat(directory.resolve("table/tiers/dt=d1/country=%6Eull")).isDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackfillKeepsTheHeaderOfItsTableIfOnlyTheTasksKnowItsColumns(boolean sequential)
      throws IOException {
    Path source =
        Files.writeString(
            directory.resolve("Hidden.java"),
            """
            import dev.millrace.api.*;
            public class Hidden implements Job<Text, Long> {
              record Row(long cost) {}
              public void map(Line line, Emitter<Text, Long> output) { output.emit(line.getText(), 1L); }
              public void reduce(Text key, Iterable<Long> values, Output output) {
                Object row = new Row(5);
                output.write(row);
              }
            }
            """);
    List<Object> job = List.of(source, "--partition-by", "key");
    runJob(sequential, List.of(job, "--output-header"), "d1\n", "table").requireSuccess();

    assertThat(runJob(sequential, job, "d2\n", "table/key=d2").stderr())
        .contains("pass --output-header");
    assertThat(directory.resolve("table/key=d2")).doesNotExist();
    runJob(sequential, List.of(job, "--output-header"), "d2\n", "table/key=d2").requireSuccess();
    runJob(sequential, List.of(job, "--overwrite=all"), "d2\n", "table/key=d2").requireSuccess();
  }

  @ParameterizedTest
  @CsvSource({
    "part-00000.csv, 'column_2\n5\n', pass --output-header",
    "part-00000, '5\n', pass --output-format tsv"
  })
  void aBackfillOverHttpKeepsTheFormatOfItsTable(String fileName, String content, String advice)
      throws Exception {
    Path table = directory.resolve("table");
    Files.writeString(
        Files.createDirectories(table.resolve("column_1=d1")).resolve(fileName), content);
    String jobId = "backfill-" + UUID.randomUUID();
    String submission =
        """
        {"id": "%s", "inputUris": ["%s"], "outputUri": "%s/column_1=d2", "program": {"settings": {
          "streaming.mapper": "cat", "output.format": "CSV",
          "output.partition-by": "column_1", "output.backfill": "column_1=d2/"}}}
        """
            .formatted(jobId, Files.writeString(directory.resolve("input"), "d2\t6\n"), table);

    assertThat(SharedCluster.getClient().postSubmission(submission).statusCode()).isEqualTo(200);

    CommandResult result = SharedCluster.getClient().runCommand("wait", jobId);
    assertThat(result.stdout() + result.stderr()).contains(advice);
    assertThat(table.resolve("column_1=d2")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "int, 7, 07, false, 2",
    "java.math.BigDecimal, 0.1, 0.10, false, 1",
    "String, 1.1, 1.10, false, 0",
    "int, 7, 07, true, 2",
    "java.math.BigDecimal, 0.1, 0.10, true, 1"
  })
  void aBackfillDoesNotRepeatThePartitionOfAnActiveJob(
      String type, String activeValue, String value, boolean isSequential, int expectedExitCode)
      throws IOException {
    Path gate = directory.resolve("gate");
    Path source =
        Files.writeString(
            directory.resolve("Rows.java"),
            """
            import dev.millrace.api.*;
            public class Rows implements Mapper<Rows.Row, Void, Rows.Row> {
              record Row(%s part, long cost) {}
              public void map(Row row, Emitter<Void, Row> output) throws Exception {
                output.emit(null, row);
                while (row.cost() == 5 && !new java.io.File("%s").exists()) Thread.sleep(20);
              }
            }
            """
                .formatted(type, gate));
    List<Object> job = List.of("run", source, "--partition-by=part", "--reducers=0");
    Path table = directory.resolve("table");
    String activeId = "backfill-" + UUID.randomUUID();
    ClusterClient client = SharedCluster.getClient();
    client
        .runCommand(
            job,
            List.of("--detach", "--job-id", activeId, "--backups=off", "--verify=off"),
            "--input="
                + Files.writeString(directory.resolve("a.csv"), "part,cost\n" + activeValue + ",5"),
            "--output=" + table.resolve("part=" + activeValue))
        .requireSuccess();

    CommandResult result;
    try {
      List<Object> paths =
          List.of(
              "--input="
                  + Files.writeString(directory.resolve("b.csv"), "part,cost\n" + value + ",6"),
              "--output=" + table.resolve("part=" + value));
      result =
          isSequential ? Cli.runCommand(job, paths, "--sequential") : client.runCommand(job, paths);
    } finally {
      Files.createFile(gate);
    }
    client.runCommand("wait", activeId).requireSuccess();

    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedExitCode);
    assertThat(result.stderr().contains("would repeat")).isEqualTo(expectedExitCode != 0);
    assertThat(Files.exists(table.resolve("part=" + value))).isEqualTo(expectedExitCode == 0);
    assertThat(table.toFile().list()).allMatch(name -> name.startsWith("part="));
  }

  @Test
  void aBackfillNeedsTheLayoutOfAnActiveJob() throws IOException {
    Path gate = directory.resolve("gate");
    Path source =
        Files.writeString(
            directory.resolve("rows.py"),
            """
            import os, time
            OUTPUT_COLUMNS = {"dt": str, "country": str, "cost": int}
            def map(line):
                while not os.path.exists("%s"):
                    time.sleep(0.02)
                yield ("1", "US"), 5
            """
                .formatted(gate));
    Path input = Files.writeString(directory.resolve("input"), "a\n");
    List<Object> job = List.of("run", source, "--input", input, "--reducers=0", "--detach");
    Path table = directory.resolve("table");
    String activeId = "backfill-" + UUID.randomUUID();
    ClusterClient client = SharedCluster.getClient();
    client
        .runCommand(
            job, "--job-id", activeId, "--partition-by=country", "--output", table + "/country=US")
        .requireSuccess();

    CommandResult otherColumn;
    CommandResult otherFormat;
    try {
      otherColumn =
          client.runCommand(
              job, "--partition-by=dt,country", "--output", table + "/dt=1/country=US");
      otherFormat =
          client.runCommand(
              job,
              "--partition-by=country",
              "--output-format=csv",
              "--output",
              table + "/country=DE");
    } finally {
      Files.createFile(gate);
    }
    client.runCommand("wait", activeId).requireSuccess();

    assertThat(otherColumn.stderr()).contains("could repeat rows of");
    assertThat(otherFormat.stderr())
        .contains("is creating with another", "Another job is writing", table + "/country=US");
    assertThat(table.resolve("dt=1")).doesNotExist();
  }

  @Test
  void refusesRowsThatCannotFitBeforeAnyStageRuns() throws IOException {
    Path job = writeJob(TIERS);
    assertRefused(List.of(job, "--class", "Count"), "table/dt=d1", "pass --partition-by dt");
    assertRefused(List.of(job), "table/tiers/dt=d1", "pass --partition-by dt");
    assertRefused(
        List.of(job, "--partition-by", "dt"), "table/dt=d1", "publishes no stage named \"table\"");
    assertRefused(
        List.of(job, "--partition-by", "country,dt"), "table/daily/dt=d1", "must start with dt");
    assertRefused(
        List.of(job, "--partition-by", "value"),
        "table",
        "stage tiers: --partition-by value is none of the columns dt, country, tier, count");
    writeJob(
        "graph.addStage(\"last\", Tiers.class, graph.addStage(\"tiers\", Tiers.class, daily)).publish();");
    assertRefused(List.of(job), "table", "stage tiers: reduce writes (Nightly$Row)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPipelineFailsIfAFinishedStageIsEditedAtTheSameLength(boolean sequential)
      throws IOException {
    Path job = writeJob("graph.addStage(\"damage\", Damage.class, daily).publish();");

    assertThat(runJob(sequential, List.of(job), "d1\tUS\t1\n", "table").stderr())
        .contains("A file of stage daily was changed");
    assertThat(directory.resolve("table")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"delete, false", "delete, true", "truncate, false", "truncate, true"})
  void aPipelineFailsIfTheResultOfAFinishedStageIsLost(String damage, boolean isLookup)
      throws IOException {
    Path job =
        writeJob(
            "graph.addStage(\"damage\", DamageResult.class, graph.getInput()).publish();"
                + (isLookup
                    ? "graph.addStage(\"last\", LookUp.class, graph.getInput()).addLookup(daily).publish();"
                    : TIERS));

    CommandResult result =
        runJob(false, List.of(job, "--param", "damage=" + damage), "d1\tUS\t1\n", "table");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr()).contains("/records");
    assertThat(directory.resolve("table")).doesNotExist();
  }

  @Test
  void theOutputAndItsNewParentObeyTheSubmittersUmask() throws IOException {
    Path output = directory.resolve("parent/output");
    ProcessBuilder client =
        SharedCluster.getClient()
            .buildProcess(
                "run",
                "--mapper",
                "cat",
                "--reducers",
                0,
                "--input",
                writeJob(""),
                "--output",
                output);
    client.command(
        Stream.concat(
                Stream.of("sh", "-c", "umask 077; exec \"$@\"", "sh"), client.command().stream())
            .toList());
    Cli.runProcess(client).requireSuccess();

    for (Path path : List.of(output.getParent(), output, output.resolve("part-00000"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .endsWith(path.startsWith(output) ? "------" : "---");
    }
  }

  private void assertRefused(List<Object> job, String output, String expectedMessage)
      throws IOException {
    CommandResult result = runJob(true, job, "d1\tUS\t1\n", output);
    assertThat(result.stderr()).contains(expectedMessage);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  private Map<Path, String> readParts() throws IOException {
    Map<Path, String> parts = new TreeMap<>();
    for (Path file : FileTrees.listFiles(directory.resolve("table"))) {
      if (file.getFileName().toString().startsWith("part-")) {
        parts.put(file, Files.readString(file));
      }
    }
    return parts;
  }

  private Path writeJob(String laterStages) throws IOException {
    return Files.writeString(
        directory.resolve("Nightly.java"),
        SOURCE.replace("LATER_STAGES", laterStages).replace("DIRECTORY", directory.toString()));
  }

  private CommandResult runJob(boolean sequential, List<Object> job, String input, String output)
      throws IOException {
    List<Object> arguments =
        List.of(
            job,
            "--input",
            Files.writeString(directory.resolve("input"), input),
            "--output",
            directory.resolve(output));
    return sequential
        ? Cli.runCommand("run", arguments, "--sequential")
        : SharedCluster.getClient().runCommand("run", arguments);
  }
}
