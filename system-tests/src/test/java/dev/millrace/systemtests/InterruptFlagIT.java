package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As in plain Java, the flag that a job sets stays set, and has no other effect. */
class InterruptFlagIT {
  private static final String JOB_SOURCE =
      """
      import dev.millrace.api.*;
      public class Interrupted implements Job<Long, String> {
        public void setUp(JobContext context) {
          Thread.currentThread().interrupt();
        }
        public void map(Line line, Emitter<Long, String> output) {
          output.emit(line.getText().parseLong(), Thread.currentThread().isInterrupted() ? line.toString() : "lost");
        }
        public void reduce(Long key, Iterable<String> values, Output output) {
          for (String value : values) output.write(Thread.currentThread().isInterrupted() ? value : "lost");
        }
      }
      """;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void doesNotDisturbReadsSpillsOrWrites(int reducerCount, @TempDir Path directory)
      throws Exception {
    List<String> lines = IntStream.range(0, 70_000).mapToObj("%01000d"::formatted).toList();
    Path input = Files.write(directory.resolve("input.txt"), lines);
    Path job = Files.writeString(directory.resolve("Interrupted.java"), JOB_SOURCE);

    Path output =
        SharedCluster.runAndCompare(
            directory,
            List.of(job, "--input", input),
            "--reducers=" + reducerCount,
            "--split-size=100m");

    assertThat(SharedCluster.readRows(output))
        .hasSize(lines.size())
        .noneMatch(row -> row.endsWith("lost"));
  }
}
