package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CounterOverflowTest extends LocalRunFixture {
  private static final String MAPPER_OPTION = "--mapper=sed s/^/reporter:counter:g,n,/ >&2";

  @ParameterizedTest
  @ValueSource(strings = {Long.MAX_VALUE + "\n0\n1\n", Long.MIN_VALUE + "\n0\n-1\n"})
  void overflowWithinOrAcrossTasksCommitsNothing(String content) throws IOException {
    writeInput("a", content);
    for (Object job : writeJobs()) {
      for (int splitBytes : List.of(20, 1000)) {
        assertThat(captureError(1, job, "--reducers=0", "--split-size", splitBytes))
            .contains("Counter \"g.n\" overflows a signed 64-bit integer");
      }
    }
  }

  @Test
  void partialSumOfTasksMayOverflow() throws IOException {
    writeInput("a", Long.MAX_VALUE + "\n" + Long.MAX_VALUE + "\n" + -Long.MAX_VALUE + "\n");
    for (Object job : writeJobs()) {
      assertThat(runJob(job, "--reducers=0", "--split-size=20").stdout())
          .contains("Committed", "g.n = 9,223,372,036,854,775,807");
      FileUtils.deleteDirectory(output.toFile());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"9223372036854775808", "2.14748e+09"})
  void streamingAmountMustBeA64BitInteger(String amount) throws IOException {
    writeInput("a", amount);
    assertThat(captureError(1, MAPPER_OPTION, "--reducers=0"))
        .contains(amount + "\" of counter \"g.n\" is not a signed 64-bit integer");
  }

  /** Returns a job in each language that adds every line to the counter g.n. */
  private List<Object> writeJobs() throws IOException {
    return List.of(
        MAPPER_OPTION,
        writeFile(
            "job.py",
            """
            def map(line, context):
                context.increment_counter("g.n", int(line))
            """),
        writeFile(
            "Count.java",
            """
            import dev.millrace.api.*;

            public class Count implements MapOnlyJob<Text, Void> {
              public void map(Line line, Emitter<Text, Void> output) {
                try {
                  output.getCounter("g.n").add(line.getText().parseLong());
                } catch (RuntimeException ignored) {
                }
              }
            }
            """));
  }
}
