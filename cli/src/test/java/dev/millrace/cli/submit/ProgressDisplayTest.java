package dev.millrace.cli.submit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.coordinator.http.api.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class ProgressDisplayTest {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @Test
  void printsAboutOnePlainLineEachMinuteOfLongJob() throws IOException {
    showProgress(false, 3600);

    assertThat(output.toString(UTF_8))
        .startsWith("50%  maps 1,000/2,000  reduces 0/4  1.0s  waiting for slots\n")
        .doesNotContain("\033");
    assertThat(output.toString(UTF_8).lines()).hasSizeBetween(60, 90);
  }

  @Test
  void redrawsOnTerminalAndErasesItselfAtEnd() throws IOException {
    showProgress(true, 2);

    assertThat(output.toString(UTF_8))
        .contains("█".repeat(10) + "░".repeat(10), "1.0s", "2.0s")
        .endsWith("\033[A\r\r\033[J");
  }

  private void showProgress(boolean terminal, int secondCount) throws IOException {
    try (var display = new ProgressDisplay(new PrintStream(output, true, UTF_8), terminal)) {
      for (int second = 1; second <= secondCount; second++) {
        String json =
            """
            {"progress": 0.5, "maps": {"total": 2000, "finished": 1000}, "reduces": {"total": 4},
             "elapsedMillis": %d000, "waitingFor": "slots"}
            """
                .formatted(second);
        display.showProgress(Json.parse(json.getBytes(UTF_8), JobSummary.class));
      }
    }
  }
}
