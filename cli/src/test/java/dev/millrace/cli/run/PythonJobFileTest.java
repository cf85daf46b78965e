package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PythonJobFileTest {
  @Test
  void ignoresTheInterpretersStandardError(@TempDir Path directory) throws IOException {
    Path job =
        Files.writeString(
            directory.resolve("job.py"),
            """
            INPUT_COLUMNS = {"cost": int}
            def map(row): yield "", row["cost"]
            def reduce(key, values): return sum(values)
            """);
    Path interpreter =
        Files.writeString(
            directory.resolve("python"),
            """
            #!/bin/sh
            printf starting >&2
            python3 "$@"
            printf exiting >&2
            """);
    assertThat(interpreter.toFile().setExecutable(true)).isTrue();

    assertThat(PythonJobFile.inspectFile(job, interpreter.toString()))
        .isEqualTo(PythonJobFile.inspectFile(job, "python3"));
  }
}
