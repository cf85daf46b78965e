package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded random rows that a job writes in any format are equal when a job reads them. */
class RoundTripTest extends LocalRunFixture {
  private static final Path JOBS = Path.of("src/test/resources/RoundTrip.java");
  private static final int FILE_COUNT = 12;

  @ParameterizedTest
  @ValueSource(strings = {"AllTypes", "TwoTexts", "OneOptionalText", "OneText", "OneNumber"})
  void everyFormatReadsBackEqual(String shape) throws IOException {
    String expected = writeSeeds(shape);
    for (String format : List.of("tsv", "csv", "json", "parquet")) {
      Path table = directory.resolve(format);
      List<Object> arguments =
          new ArrayList<>(
              List.of("run", JOBS, "--sequential", "--split-size=12", "--output-format", format));
      if (format.endsWith("sv")) {
        arguments.add("--output-header");
      }
      Outcome write =
          runCommand(arguments, "--class=Write" + shape, "--input", input, "--output", table);
      assertThat(write.exitCode()).as(write.stderr()).isZero();
      for (File file : FileUtils.listFiles(table.toFile(), null, false)) {
        Files.move(file.toPath(), table.resolve("renamed-" + file.getName()));
      }
      Outcome read =
          runCommand(
              List.of("run", JOBS, "--sequential"),
              "--class=Read" + shape,
              "--input",
              table,
              "--output",
              output);
      assertThat(read.exitCode()).as(read.stderr()).isZero();
      assertThat(read.stdout()).doesNotContain("skipped");
      assertThat(Files.readString(output.resolve("part-00000")).lines())
          .as(format)
          .containsExactlyElementsOf(expected.lines().toList());
      FileUtils.deleteDirectory(output.toFile());
    }
  }

  /** Writes the input of the generating jobs, and returns the description of their rows. */
  private String writeSeeds(String shape) throws IOException {
    int rowCount = 0;
    for (int seed = 0; seed < FILE_COUNT; seed++) {
      // Plain rows keep the others out of the sample that decides a file's dialect.
      int plainRowCount = seed % 3 == 2 ? 100 : 0;
      writeInput(
          "seed-%02d".formatted(seed),
          "%03d\t%03d\t%03d\n".formatted(seed, plainRowCount, seed * seed));
      rowCount += plainRowCount + seed * seed;
    }
    String rows = String.join("", computeParts(JOBS, "--class=Describe", "--param=shape=" + shape));
    assertThat(rows).hasLineCount(rowCount);
    return rows;
  }
}
