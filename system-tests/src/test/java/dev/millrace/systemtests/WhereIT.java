package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --where} and {@code explain}, from the command line to the report. */
class WhereIT {
  private static final String PIPELINE =
      """
      import dev.millrace.api.*;

      public class Sums implements Pipeline {
        record Row(long cost) {}
        record Total(@Sum long cost) {}

        public static class Add implements JoinMapper<Row, Row, String, Total> {
          public void mapLeft(Row row, Emitter<String, Total> output) { output.emit("left", new Total(row.cost())); }
          public void mapRight(Row row, Emitter<String, Total> output) { output.emit("right", new Total(row.cost())); }
        }

        public void define(Graph graph) {
          graph.addJoin("sums", Add.class, graph.getInput(), graph.getInput("other")).publish();
        }
      }
      """;

  @TempDir private Path directory;
  private List<Object> pipeline;

  @BeforeEach
  void writeInput() throws IOException {
    writeFile("events/dt=2027-01-05/a.csv", "cost,country\n1,DE\n2,FR\nbad,US\n");
    writeFile(
        "events/dt=2027-01-06/a.jsonl", "{\"cost\": 4, \"country\": \"DE\"}\n{\"cost\": 8}\n");
    writeFile("events/dt=2027-01-07/a.parquet", "not yet complete");
    pipeline =
        List.of(
            writeFile("Sums.java", PIPELINE),
            "--input=" + directory.resolve("events"),
            "--named-input=other=" + directory.resolve("events"),
            "--output=" + directory.resolve("output"),
            "--where=input=dt < '2027-01-07' AND country IN ('DE', 'FR')",
            "--where=other=dt = '2027-01-06'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--sequential", "--verify=all"})
  void appliesEachInputsPredicate(String mode) throws IOException {
    CommandResult result = runCommand("run", pipeline, mode, "--json").requireSuccess();

    assertThat(SharedCluster.readRows(directory.resolve("output/sums")))
        .containsExactly("left\t7", "right\t12");
    assertThat(result.stdout()).contains("\"filteredRows\":2", "\"prunedFiles\":3");
  }

  @Test
  void explainsWithoutRunning() throws IOException {
    assertThat(runCommand("explain", pipeline, "--files").requireSuccess().stdout())
        .contains("2 maps", "other where dt = '2027-01-06'", "dt=2027-01-05/a.csv")
        .containsPattern("Pruned +16 B in 1 file")
        .doesNotContain("a.parquet");
    assertThat(directory.resolve("output")).doesNotExist();
  }

  @Test
  void repeatedJobIdDependsOnThePredicateAndNotOnPrunedFiles() throws IOException {
    String jobId = "--job-id=" + UUID.randomUUID();
    runCommand("run", pipeline, jobId).requireSuccess();
    writeFile("events/dt=2027-01-08/a.csv", "cost,country\n16,DE\n");

    runCommand("run", pipeline, jobId).requireSuccess();
    assertThat(runCommand("run", pipeline, jobId, "--where=other=cost > 4").exitCode())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"dt = '2027-01-05' AND country <> 'US'", "dt = '2020-01-01'"})
  void filtersThePythonJobsRows(String predicate) throws IOException {
    Path job =
        writeFile(
            "copy_costs.py",
            """
            INPUT_COLUMNS = {'cost': int}
            def map(row):
                yield 'cost', row['cost']
            def reduce(key, values):
                yield sum(values)
            """);
    runCommand(
            "run",
            job,
            "--where",
            predicate,
            "--input",
            directory.resolve("events"),
            "--output",
            directory.resolve("output"))
        .requireSuccess();

    assertThat(SharedCluster.readRows(directory.resolve("output")))
        .isEqualTo(predicate.contains("2020") ? List.of() : List.of("cost\t3"));
  }

  private Path writeFile(String name, String content) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), content);
  }

  private static CommandResult runCommand(Object... arguments) throws IOException {
    return SharedCluster.getClient().runCommand(arguments);
  }
}
