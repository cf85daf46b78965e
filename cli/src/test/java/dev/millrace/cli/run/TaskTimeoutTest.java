package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A local run detects progress in the same way as an executor. */
@Timeout(120)
class TaskTimeoutTest extends LocalRunFixture {
  @Test
  void aStalledCommandOrJobFails() throws IOException {
    writeInput("a", "3600000\n");
    assertThat(captureError(1, "--mapper=sleep 3600", "--task-timeout=1s")).contains("no progress");
    assertThat(captureError(1, writeJavaJob(), "--task-timeout=1s")).contains("no progress");
  }

  @Test
  void eachRecordOfAJavaJobIsProgress() throws IOException {
    writeInput("a", "20\n".repeat(150));
    assertThat(computeParts(writeJavaJob(), "--task-timeout=2s")).containsExactly("20\t150\n");
  }

  @Test
  void eachRecordAndValueOfAPythonJobIsProgress() throws IOException {
    writeInput("a", "20\n".repeat(150));
    Path job =
        writeFile(
            "slow.py",
            """
            import os, time

            open(f"{os.environ['MARKER_PREFIX']}{os.getpid()}", "w").close()

            def map(line):
                time.sleep(0.02)
                yield line, 1

            def reduce(key, values):
                return sum(time.sleep(0.02) or value for value in values)
            """);
    assertThat(computeParts(job, "--task-timeout=2s", "--python", writeInterpreter()))
        .containsExactly("20\t150\n");
  }

  /** Reports progress until the job is imported, because Python may take seconds to start. */
  private Path writeInterpreter() throws IOException {
    Path interpreter =
        writeFile(
            "python",
            """
            #!/bin/sh
            export MARKER_PREFIX="$0-imported-"
            while [ ! -e "$MARKER_PREFIX$$" ] && kill -0 $$; do
              echo reporter:status:starting >&2
              sleep 0.1
            done >/dev/null &
            exec python3 "$@"
            """);
    assertThat(interpreter.toFile().setExecutable(true)).isTrue();
    return interpreter;
  }

  private Path writeJavaJob() throws IOException {
    return writeFile(
        "Slow.java",
        """
        import dev.millrace.api.*;
        public class Slow implements SumJob<Text, Long> {
          public void map(Line line, Emitter<Text, Long> output) throws Exception {
            Thread.sleep(line.getText().parseLong());
            output.emit(line.getText(), 1L);
          }
        }
        """);
  }
}
