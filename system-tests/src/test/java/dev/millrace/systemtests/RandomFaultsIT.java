package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.ClusterClient;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Short runs of {@code check-promises}. */
@Execution(ExecutionMode.CONCURRENT)
@Order(1)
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

  @Test
  void checksAnExistingCluster(@TempDir Path directory) throws IOException {
    ClusterClient client = SharedCluster.getClient();

    int exitCode =
        new CommandLine(new RemoteCommand())
            .execute(
                "--jobs=2",
                "--templates=1",
                "--cluster=" + client.getUrls().getFirst(),
                "--token-file=" + client.getTokenFile(),
                "--base-uri=file://" + directory,
                "--probe-host=127.0.0.1",
                "--dir=" + directory);

    assertThat(exitCode).isZero();
  }
}
