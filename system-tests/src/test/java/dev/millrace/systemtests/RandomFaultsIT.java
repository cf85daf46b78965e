package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A short run of {@code check-promises local} on each storage. */
@Execution(ExecutionMode.CONCURRENT)
class RandomFaultsIT {
  @ParameterizedTest
  @ValueSource(strings = {"file", "hdfs"})
  void findsNoViolation(String storage, @TempDir Path directory) {
    int exitCode =
        new CommandLine(new LocalCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(
                "--seed=1",
                "--jobs=32",
                "--templates=8",
                "--workers=4",
                "--storage=" + storage,
                "--dir=" + directory);

    assertThat(exitCode).as("see the test's output and %s", directory).isZero();
  }
}
