package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** The page of a pipeline that is queued, cancelled, and run again under the same ID. */
class WebUiPipelineIT extends WebUiTestBase {
  /** The first stage has a skewed key, and its reducers wait for a file. */
  private static final String PIPELINE =
      """
      import dev.millrace.api.*;
      import java.nio.file.*;

      public class Skewed implements Pipeline {
        public void define(Graph graph) {
          Stage counts = graph.addStage("counts", Count.class, graph.getInput()).setReducerCount(4).publish();
          graph.addStage("total", Total.class, counts).setReducerCount(1).publish();
        }

        static class Count implements Job<String, Long> {
          Path gate;
          public void setUp(JobContext context) { gate = Path.of(context.getParameter("gate")); }
          public void map(Line line, Emitter<String, Long> output) {
            output.emit(line.toString(), 1L);
            for (int index = 0; index < 20_000; index++) output.emit("hot-key", 1L);
          }
          public void reduce(String key, Iterable<Long> values, Output output) throws Exception {
            while (!Files.exists(gate)) Thread.sleep(20);
            long count = 0;
            for (long value : values) count += value;
            output.write(count);
          }
        }

        static class Total implements Mapper<KeyValue<String, Long>, Long, Total.Words> {
          record Words(@Sum long count) {}
          public void map(KeyValue<String, Long> row, Emitter<Long, Words> output) {
            output.emit(0L, new Words(row.value()));
          }
        }
      }
      """;

  @Test
  void fetchesNoAttemptsOfAJobWithTooManyTasks() throws Exception {
    startBrowser();
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      String url = cluster.startNodes("--workers", 0).at("/coordinators/0/url").asText();
      Path input = Files.writeString(directory.resolve("input"), "a\n".repeat(50_001));
      cluster
          .runCommand(
              List.of("run", "--mapper", "cat", "--split-size", 1, "--job-id", "large", "--detach"),
              List.of("--input", input, "--output", directory.resolve("output")))
          .requireSuccess();
      browser.get(cluster.queryJson("ui").get("url").asText());
      waitForText("large");

      browser.get(url + "/#/jobs/large");
      waitForText("Waiting for");

      assertThat(
              String.valueOf(
                  browser.executeScript(
                      "return performance.getEntriesByType('resource').map(entry => entry.name)")))
          .contains("/large/report")
          .doesNotContain("/large/attempts");
      assertThat(readText("main")).contains("more than 100,000 tasks");
    }
  }

  @Test
  void showsTheStateAndPartitionsOfEachStage() throws Exception {
    startBrowser();
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      String url = cluster.startNodes("--workers", 1).at("/coordinators/0/url").asText();
      var blocker = new GatedJob(directory, "blocker");
      cluster.runCommand(blocker.createArguments(), "--priority", 9, "--detach").requireSuccess();
      blocker.waitUntilStarted();
      Path gate = directory.resolve("gate");
      List<Object> arguments =
          List.of(
              List.of("run", Files.writeString(directory.resolve("Skewed.java"), PIPELINE)),
              List.of("--input", Files.writeString(directory.resolve("input"), "a\nb\nc\n")),
              List.of("--output", directory.resolve("output"), "--param", "gate=" + gate),
              List.of("--job-id", "skewed", "--name", "W".repeat(200), "--deadline", "1h"));
      cluster.runCommand(arguments, "--detach").requireSuccess();
      browser.get(cluster.queryJson("ui").get("url").asText());
      waitForText("At risk");
      assertThat(
              browser.executeScript(
                  "const table = document.querySelector('.table'); return table.scrollWidth - table.clientWidth"))
          .isEqualTo(0L);

      browser.get(url + "/#/jobs/skewed");
      waitForText("counts Queued");
      blocker.openGate();
      waitForText("counts Running at least 3");
      cluster.runCommand("cancel", "skewed").requireSuccess();
      waitForText("counts Cancelled");
      assertThat(readText("main"))
          .contains("total Not started")
          .doesNotContain("Failed", "Pending");

      Files.createFile(gate);
      cluster.runCommand(arguments).requireSuccess();
      waitForText("Deadline met");
      assertThat(readText("main"))
          .contains("total Finished 4 1", "Waiting for slots")
          .doesNotContain("was cancelled");
      assertThat(readText(".notice.warning")).contains("of stage counts", "hot-key", "60,000");
      assertThat(readText(".partitions .legend")).matches("Stage total.*largest \\d+ B\\.");
      browser.findElement(By.cssSelector(".partitions select")).sendKeys(Keys.HOME);
      assertThat(readText(".partitions .legend"))
          .matches("Stage counts.*largest [\\d.]+ [KM]iB\\.");
      assertThat(cluster.runCommand("status", "skewed").stdout())
          .contains("MET", "of stage counts", "waiting for slots");
    }
  }
}
