package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.runtime.sequential.SequentialWriter.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiffTest extends LocalRunFixture {
  private static final String OLD_ROWS =
      "same\t1\t0.10\ngone\t2\t5.25\nmore\t3\t12345678901234567890.01\n\t4\t\n";
  private static final String NEW_ROWS =
      "same\t1\t0.1\nnew\t7\t1\nmore\t3\t12345678901234567890.03\n\t4\t0\n";

  @ParameterizedTest
  @ValueSource(strings = {"--output-format=parquet", "--output-header"})
  void findsExactDifferencesBetweenFormats(String newFormat) throws IOException {
    Path before = writeOutput("old", OLD_ROWS, "campaignId", "--output-format=json");
    Path after = writeOutput("new", NEW_ROWS, "campaign_id", newFormat);

    Outcome outcome = runDiff(before, after, "--key", "campaign_id");

    assertThat(outcome.stdout().lines())
        .as(outcome.stderr())
        .containsSubsequence(
            "change,campaign_id,clicks_old,clicks_new,clicks_difference,cost_old,cost_new,cost_difference",
            "changed,,4,4,0,,0,0",
            "removed,gone,2,,-2,5.25,,-5.25",
            "changed,more,3,3,0,12345678901234567890.01,12345678901234567890.03,0.02",
            "added,new,,7,7,,1,1",
            "clicks,5,0",
            "cost,-4.23,0")
        .noneMatch(line -> line.contains("same"));
  }

  @Test
  void numbersTheColumnsOfTextWithoutHeaderAndRefusesDuplicateKeys() throws IOException {
    Path before = writeFile("old", "a\tx\t1.50\na\ty\t007\n");
    Path after = writeFile("new", "a\tx\t1.5\na\ty\t7\n");

    assertThat(runDiff(before, after, "--key", "1").stderr())
        .contains("The key [a] has several rows in OLD");
    assertThat(runDiff(before, after, "--key", "id").stderr()).contains("has no column id");
    assertThat(runDiff(before, after, "--key", "1", "2").stdout().lines())
        .contains("changed,a,y,007,7,", "3,0,1")
        .noneMatch(line -> line.contains("1.5"));
  }

  @Test
  void comparesAColumnOfOneFileAndRefusesAMemberAfterTheFirstRows() throws IOException {
    String rows =
        IntStream.range(2, 200).mapToObj("{\"id\":%d}\n"::formatted).collect(Collectors.joining());
    writeInput("a.json", rows + "{\"id\":0,\"refund\":1}\n");
    writeInput("b.json", "{\"id\":1,\"tax\":5}\n");
    Path after =
        Files.writeString(directory.resolve("new.json"), rows + "{\"id\":0}\n{\"id\":1}\n");

    assertThat(runDiff(input, after, "--key", "id").stderr()).contains("has the member refund");
    assertThat(runDiff(input, after, "--key", "id", "--ignore", "refund").stdout().lines())
        .contains("changed,1,5,,-5");
  }

  private Outcome runDiff(Path before, Path after, Object... options) {
    return runCommand(List.of("diff", before, after, "--sequential", "--output", output), options);
  }

  private Path writeOutput(String name, String rows, String keyName, String format)
      throws IOException {
    Path result = directory.resolve(name);
    Outcome outcome =
        runCommand(
            List.of("run", "--sequential", "--mapper", "cat", "--reducers", 0, format),
            "--input",
            writeFile(name + ".txt", rows),
            "--output",
            result,
            "--output-columns",
            keyName + ":string?,clicks:long,cost:decimal(38,2)?");
    assertThat(outcome.exitCode()).as(outcome.stderr()).isZero();
    return result;
  }
}
