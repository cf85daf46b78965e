package dev.millrace.cli.submit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.view.JobReport;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.http.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** During an upgrade, the new client talks to the old coordinator. */
class EarlierCoordinatorTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void formatsTheStatusOfAnEarlierRelease(int logVersion) throws IOException {
    Path file =
        Path.of(
            "../system-tests/src/test/resources/state-version-" + logVersion,
            "committed-report.json");
    JobStatus status = Json.parse(Files.readAllBytes(file), JobReport.class).status();
    assertThat(JobFormatter.formatOutcome(status)).contains("output/committed");
    assertThat(JobFormatter.formatStatus(status)).contains("COMMITTED");
  }
}
