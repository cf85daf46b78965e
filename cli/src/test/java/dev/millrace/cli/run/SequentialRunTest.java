package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SequentialRunTest extends LocalRunFixture {
  private Path job;

  @BeforeEach
  void writeJob() throws IOException {
    job =
        writeFile(
            "Sum.java",
            """
            import dev.millrace.api.*;

            public class Sum implements SumJob<Text, Long> {
              public void map(Line line, Emitter<Text, Long> output) {
                System.out.println("debug text");
                output.emit(line.getField(0), 100L);
                output.emit(line.getField(0), line.getField(1).parseLong());
              }
            }
            """);
  }

  @Test
  void missingOutputOptionIsNamedBeforeAnyClusterStarts() {
    Outcome outcome = runCommand(List.of("run", job, "--input", input));
    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.stderr()).startsWith("millrace: --output is required");
  }

  @Test
  void messyFilesGroupWithCleanOnes() throws IOException {
    writeInput("clean", "é\t1\n");
    writeInput("empty", "");
    writeInput("windows ü", "\uFEFFé\t2\r\n\r\né\t3");
    assertThat(computeParts(job, "--reducers", 3, "--split-size", 4))
        .containsExactlyInAnyOrder("é\t306\n", "", "");
  }

  @Test
  void hiddenNamesAreReportedInADirectoryAndReadByName() throws IOException {
    writeInput("_a", "a\t1\n");
    writeInput(".b", "b\t1\n");
    writeInput("c", "c\t1\n");
    Outcome byDirectory = runJob(job, "--sample", 9);
    assertThat(byDirectory.stdout()).isEqualTo("c\t101\n");
    assertThat(byDirectory.stderr()).contains("skipped 2 input paths", ".b", "_a");
    assertThat(computeParts(job, "--input", input.resolve("_a"), input.resolve(".b")))
        .containsExactly("a\t101\nb\t101\nc\t101\n");
  }

  @Test
  void badRecordNamesACommandThatReplaysOnlyItsSplit() throws IOException {
    writeInput("a", "a\t1\nb\tx\n");
    String uri = StoragePath.of(input.toRealPath().resolve("a")).toString();
    assertThat(captureError(1, job, "--split-size", 4))
        .contains(uri + " at offset 4", "Sum.java:7", "--replay " + uri + ":4");
    assertThat(captureError(1, job, "--split-size", 4, "--replay", uri + ":4"))
        .contains("Sum.java:7");
    assertThat(runJob(job, "--split-size", 4, "--replay", uri + ":0").exitCode()).isZero();
    assertThat(output).doesNotExist();
  }

  @Test
  void badRecordLimitCoversTheWholeJob() throws IOException {
    writeInput("a", "a\t1\na\tx\na\ty\n");
    assertThat(captureError(1, job, "--split-size", 4, "--max-bad-records", 1))
        .contains("offset 8", "--max-bad-records");

    JsonNode result =
        new ObjectMapper().readTree(runJob(job, "--max-bad-records", 2, "--json").stdout());
    assertThat(output.resolve("part-00000")).hasContent("a\t101\n");
    assertThat(result.at("/totals/badRecords").asInt()).isEqualTo(2);
    Path saved = Path.of(StoragePath.parse(result.get("badRecordsUri").asText()).path());
    assertThat(Files.readString(saved.resolve("skipped-00000")))
        .matches("file:.*/a\t4\t[^\t]+\ta\tx\nfile:.*/a\t8\t[^\t]+\ta\ty\n");
  }

  @Test
  void sampleReadsOnlyTheFirstRecordsAndCommitsNothing() throws IOException {
    writeInput("a", "b\t1\n\n");
    writeInput("b", "a\t2\nbad record\n");
    assertThat(runJob(job, "--sample", 2).stdout()).isEqualTo("a\t102\nb\t101\n");
    assertThat(listNames(directory)).containsExactly("Sum.java", "input");
  }

  @Test
  void existingOutputIsRefused() throws IOException {
    writeInput("a", "a\t1\n");
    Files.createDirectory(output);
    assertThat(captureError(2, job)).contains("already exists");
  }

  @Test
  void compressedOutputIsValidInput() throws IOException {
    writeInput("a", "a\t1\n");
    assertThat(runJob(job, "--output-compression", "zstd", "--reducers", 2).exitCode()).isZero();
    assertThat(listNames(output)).containsExactly("part-00000.zst", "part-00001.zst");
    assertThat(runCommand(List.of("run", job, "--input", output, "--sample", 9)).stdout())
        .isEqualTo("a\t201\n");
  }
}
