package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one job writes, the next reads back as it was, or the write fails. */
class ReadBackTest extends LocalRunFixture {
  @Test
  void scalarKeysMustAgreeInTheirTabsAcrossAllTasks() throws IOException {
    writeInput("a", "{\"k\":\"shop\\t999\",\"v\":\"5\"}\n{\"k\":\"news\",\"v\":\"3\"}\n");
    for (Path job : writeJobs()) {
      for (int reducerCount : List.of(0, 1, 7)) {
        assertThat(captureError(1, job, "--reducers", reducerCount, "--split-size=20"))
            .contains("shop\\t999", "news", "different number of tabs");
      }
    }
  }

  @Test
  void tabsThatShiftNoColumnAreWritten() throws IOException {
    writeInput("a", "{\"k\":\"a\\tb\",\"v\":\"1\\t2\"}\n{\"k\":\"c\\td\",\"v\":\"3\\r4\"}\n");
    for (Path job : writeJobs()) {
      assertThat(computeParts(job)).containsExactly("a\tb\t1\t2\nc\td\t3\r4\n");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "a, b\\r, ends with a CR",
    "\\" + "ufeffa, b, byte order mark",
    "\\" + "u0000, b, NUL"
  })
  void rowThatReadersWouldChangeFails(String key, String value, String cause) throws IOException {
    writeInput("a", "{\"k\":\"%s\",\"v\":\"%s\"}\n".formatted(key, value));
    for (Path job : writeJobs()) {
      assertThat(captureError(1, job)).contains(cause);
    }
  }

  @Test
  void streamingRowThatEndsWithACarriageReturnFails() throws IOException {
    writeInput("a", "x\n");
    assertThat(captureError(1, "--mapper=printf 'a\\r\\r\\n'", "--reducers=0"))
        .contains("ends with a CR");
  }

  private List<Path> writeJobs() throws IOException {
    return List.of(
        writeFile(
            "Copy.java",
            """
            import dev.millrace.api.*;

            public class Copy implements Job<String, Text> {
              public void map(Line line, Emitter<String, Text> output) {
                output.emit(line.getJsonField("k").toString(), line.getJsonField("v"));
              }

              public void reduce(String key, Iterable<Text> values, Output output) {
                values.forEach(output::write);
              }
            }
            """),
        writeFile(
            "copy_rows.py",
            """
            import json

            def map(line):
                row = json.loads(line)
                yield row["k"], row["v"]

            def reduce(key, values):
                yield from values
            """));
  }
}
