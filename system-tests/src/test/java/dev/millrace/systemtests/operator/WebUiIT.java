package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogType;

@Execution(ExecutionMode.CONCURRENT)
class WebUiIT extends WebUiTestBase {
  private static final String MARKUP_NAME = "<script>alert(1)</script><b>bold</b>";

  /** Lists the tones whose badges, the text with the least contrast, miss WCAG's 4.5:1. */
  private static final String LOW_CONTRAST_SCRIPT =
      """
      const context = document.createElement("canvas").getContext("2d");
      const getLuminance = (color) => {
        context.fillStyle = color;
        context.fillRect(0, 0, 1, 1);
        const [red, green, blue] = [...context.getImageData(0, 0, 1, 1).data].map(
          (value) => ((value / 255 + 0.055) / 1.055) ** 2.4);
        return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
      };
      return ["accent", "success", "warning", "danger", "neutral"].filter((tone) => {
        const badge = document.body.appendChild(document.createElement("span"));
        badge.className = `badge ${tone}`;
        const { color, backgroundColor } = getComputedStyle(badge);
        return getLuminance(backgroundColor) / getLuminance(color) < 4.5;
      });
      """;

  /** The reducer of key "slow" waits for a file, and so does the next partition of its group. */
  private static final String SLOW_KEY_JOB =
      """
      import dev.millrace.api.*;
      import java.nio.file.*;
      @GroupBy("user")
      public class Slow implements Job<Slow.Key, Long> {
        record Key(String user, long time) {}
        private Path gate;
        public void setUp(JobContext context) { gate = Path.of(context.getParameter("gate", "")); }
        public void map(Line line, Emitter<Key, Long> output) {
          for (long time = 0; time < 50_000; time++) output.emit(new Key("slow", time), time);
        }
        public void reduce(Key key, Iterable<Long> values, Output output) throws Exception {
          while (!Files.exists(gate)) Thread.sleep(50);
          output.write(1);
        }
      }
      """;

  /** The pause lets a progress report leave the executor before its heap is full. */
  private static final String HOT_KEY_JOB =
      """
      import dev.millrace.api.*;
      import java.util.*;

      public class Hot implements Job<String, Long> {
        public void map(Line line, Emitter<String, Long> output) {
          output.emit(line.toString(), 1L);
          for (long value = 0; value < 5_000; value++) output.emit("hot-key", value);
        }

        public void reduce(String key, Iterable<Long> values, Output output) throws Exception {
          Thread.sleep(key.equals("hot-key") ? 3_000 : 0);
          List<byte[]> retained = new ArrayList<>();
          for (long value : values) retained.add(new byte[10_000]);
          output.write(retained.size());
        }
      }
      """;

  @Test
  void showsLiveJobsOnlyAfterSignIn() throws Exception {
    startBrowser();
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      String url = cluster.startNodes("--workers", 1).at("/coordinators/0/url").asText();
      var job = new GatedJob(directory, "shown");
      cluster.runCommand(job.createArguments(), "--name", MARKUP_NAME, "--detach").requireSuccess();

      checkSignIn(url, cluster.queryJson("ui").get("url").asText());
      checkJobPage(job);
      checkTimeline();

      cluster
          .runCommand(new GatedJob(directory, "stopped").createArguments(), "--detach")
          .requireSuccess();
      browser.get(url + "/#/jobs/stopped");
      checkJobActions();
      assertThat(cluster.runCommand("wait", "stopped").exitCode()).isEqualTo(1);

      assertThat(cluster.runCommand("status", "stopped").stdout()).contains("CANCELLED");
      checkFilterSurvivesBack();
      browser.findElement(By.linkText("Workers")).click();
      waitForText("worker-0\n127.0.0.1:");
      assertThat(browser.manage().logs().get(LogType.BROWSER))
          .allMatch(entry -> entry.getMessage().contains("401"));
    }
  }

  private void checkSignIn(String url, String signInLink) {
    browser.get(url);
    waitForText("Sign in");
    browser.findElement(By.tagName("input")).sendKeys("wrong" + Keys.ENTER);
    waitForText("unknown or revoked");

    browser.get(signInLink);
    waitForText(MARKUP_NAME);
    assertThat(browser.getCurrentUrl()).doesNotContain("token");
  }

  private void checkJobPage(GatedJob job) throws IOException {
    browser.findElement(By.linkText(MARKUP_NAME)).click();
    waitForText("Waiting for");
    job.openGate();
    waitForText("Committed");
    waitForText("Balanced");
    waitForText(GatedJob.LOG_TEXT);
    assertThat(browser.findElements(By.cssSelector("main :is(script, b, img)"))).isEmpty();
  }

  private void checkTimeline() {
    WebElement canvas = browser.findElement(By.cssSelector(".timeline canvas"));
    var random = new Random(1);
    int width = canvas.getSize().getWidth();
    Polling.waitUntil(
        "the tooltip names the map attempt",
        () -> {
          new Actions(browser)
              .moveToElement(canvas, random.nextInt(width) - width / 2, -12)
              .perform();
          return browser
              .findElement(By.cssSelector(".timeline .tooltip"))
              .getText()
              .startsWith("map-0");
        });
    new Actions(browser).dragAndDropBy(canvas, 200, 0).perform();
    waitForText("Reset zoom");
  }

  private void checkJobActions() {
    waitForText("Cancel job");
    WebElement select = browser.findElement(By.tagName("select"));
    select.sendKeys(Keys.HOME, Keys.ARROW_DOWN);
    String elapsed = readText(".statistics");
    Polling.waitUntil("the page has refreshed", () -> !readText(".statistics").equals(elapsed));
    new Actions(browser).sendKeys(Keys.ARROW_DOWN, Keys.TAB, Keys.ENTER).perform();
    waitForText("priority 2");

    clickButton("Cancel job");
    browser.switchTo().alert().accept();
    waitForText("Cancelled");
    assertThat(readText("main")).contains("Nothing was published").doesNotContain("Failed");
  }

  private void checkFilterSurvivesBack() {
    browser.findElement(By.linkText("Jobs")).click();
    waitForText("1 cancelled");
    browser.findElement(By.cssSelector("input[type=search]")).sendKeys("shown");
    browser.findElement(By.linkText(MARKUP_NAME)).click();
    waitForText("Reconciliation");
    browser.navigate().back();
    waitForText("1 cancelled");

    assertThat(readText("tbody")).contains("shown").doesNotContain("stopped");
  }

  @Test
  void namesBlockerOfDeadlineAndResetsRefusedPriority() throws Exception {
    startBrowser();
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      cluster.startNodes("--workers", 1, "--set", "security.shared-identity=true");
      var blocker = new GatedJob(directory, "blocker");
      cluster.runCommand(blocker.createArguments(), "--priority", 5, "--detach").requireSuccess();
      blocker.waitUntilStarted();
      String token =
          cluster.queryJson("token", "issue", "ana", "--max-priority", 4).get("token").asText();
      List<Object> user =
          List.of("--token-file", Files.writeString(directory.resolve("token"), token));
      cluster
          .runCommand(
              new GatedJob(directory, "due").createArguments(),
              user,
              "--deadline",
              "1h",
              "--detach")
          .requireSuccess();

      browser.get(cluster.queryJson("ui", user).get("url").asText());
      waitForText("Deadlines at risk\n1");
      assertThat(readText("table")).contains("Deadline", "At risk", "unknown");
      browser.get(browser.getCurrentUrl() + "jobs/due");
      waitForText("Deadline at risk");
      waitForText("blocker");
      assertThat(cluster.runCommand("status", "due").stdout()).contains("AT RISK", "blocker");

      // The job's own priority is now above what its owner may set.
      cluster.runCommand("priority", "due", 5).requireSuccess();
      waitForText("ana · priority 5");
      WebElement select = browser.findElement(By.tagName("select"));
      clickButton("Set priority");
      waitForText("may use priorities up to 4");
      assertThat(select.getDomProperty("value")).isEqualTo("5");
      assertThat(select.findElement(By.cssSelector("[value='6']")).isEnabled()).isFalse();
    }
  }

  @Test
  void showsAllFilesFailingLogAndHotKey() throws Exception {
    startBrowser();
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      String url = cluster.startNodes("--workers", 1).at("/coordinators/0/url").asText();
      browser.get(cluster.queryJson("ui").get("url").asText());
      Path input = Files.createDirectory(directory.resolve("input"));
      for (int index = 10; index < 70; index++) {
        Files.writeString(input.resolve("file-" + index), "key-" + index + "\n");
      }

      runJob(cluster, "files", "--mapper", "cat", "--reducer", "cat", "--reducers", 16);
      browser.get(url + "/#/jobs/files");
      checkFiles(cluster.queryJson("report", "files"));

      String mapper = "read key; echo saw $key >&2; [ $key != key-69 ]";
      runJob(cluster, "logs", "--mapper", mapper, "--split-size", 7, "--reducers", 0);
      browser.get(url + "/#/jobs/logs");
      waitForText("Nothing was published");
      assertThat(readText(".logs tbody tr")).contains("Failed", "saw key-69");

      runJob(
          cluster,
          "hot",
          Files.writeString(directory.resolve("Hot.java"), HOT_KEY_JOB),
          "--reducers",
          4);
      browser.get(url + "/#/jobs/hot");
      waitForText("memory limit");
      assertThat(readText(".notice.warning")).contains("Skew", "hot-key");
      String largestSize =
          readText(".partitions .legend").replaceAll(".*largest ([\\d.]+ \\w+).*", "$1");
      assertThat(readText(".notice.warning")).contains(largestSize + " of ");
      assertThat(cluster.runCommand("status", "hot").stdout()).contains("Skew", "hot-key");
    }
  }

  @Test
  void showsASlowKeyItsGroupSizeAndQueuedPartitions() throws Exception {
    startBrowser();
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      String url = cluster.startNodes("--workers", 1).at("/coordinators/0/url").asText();
      browser.get(cluster.queryJson("ui").get("url").asText());
      Files.writeString(directory.resolve("input"), "line\n");
      Path gate = directory.resolve("gate");
      runJob(
          cluster,
          "slow",
          Files.writeString(directory.resolve("Slow.java"), SLOW_KEY_JOB),
          "--reducers",
          32,
          "--param",
          "gate=" + gate,
          "--detach");
      browser.get(url + "/#/jobs/slow");
      waitForText("Slow key");
      assertThat(readText(".timeline")).contains("Queued");

      Files.createFile(gate);
      waitForText("Committed runs");
      assertThat(readText("main")).contains("It was reducing key \"slow", "has 50,000 records");
    }
  }

  @Test
  void showsExactCountersAndTheCommittedRun() throws Exception {
    startBrowser();
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      String url = cluster.startNodes("--workers", 1).at("/coordinators/0/url").asText();
      browser.get(cluster.queryJson("ui").get("url").asText());
      Files.writeString(directory.resolve("input"), "key\n");
      runJob(
          cluster,
          "bill",
          "--mapper",
          "cat; echo reporter:counter:billing,micros,9007199254741505 >&2");

      browser.get(url + "/#/jobs/bill");
      waitForText("micros");
      assertThat(readText("main")).contains("9,007,199,254,741,505");
      clickButton("Download report");
      Path file = directory.resolve("bill-report.json");
      Polling.waitUntil("the report is saved", () -> file.toFile().length() > 0);
      assertThat(file).content().contains("micros\": 9007199254741505");

      runJob(cluster, "bill", "--mapper", "false", "--overwrite");
      waitForText("An earlier run committed");
      assertThat(readText(".outputs")).contains("part-00000");
      waitForText("Committed runs");
      browser.findElement(By.linkText("Run 1")).click();
      waitForText("Receipt of run 1");
      assertThat(readText("main")).contains("9,007,199,254,741,505", "part-00000");

      browser.get(url + "/#/jobs/100%");
      waitForText("No job has the ID 100%");
      assertThat(readText("main")).isEmpty();
      checkPhoneLayoutAndContrast(url);
    }
  }

  @Test
  void labelsVerifiedAttemptsAndRefreshesAfterAPause() throws Exception {
    startBrowser();
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      String url =
          cluster
              .startNodes("--workers", 1, "--set", "security.shared-identity=true")
              .at("/coordinators/0/url")
              .asText();
      // Another user's view has the fewest details.
      browser.get(
          url + "/#token=" + cluster.queryJson("token", "issue", "ana").get("token").asText());
      Files.writeString(directory.resolve("input"), "key\n");
      runJob(cluster, "verified", "--mapper", "cat", "--verify", "all");
      browser.get(url + "/#/jobs/verified");
      waitForText("Balanced");

      // The page's clock advances only in the third refresh, by 12 s for each request.
      browser.executeScript(
          """
          const { fetch, setTimeout } = window;
          let nowMillis = performance.now();
          performance.now = () => nowMillis;
          window.refreshDelays = [];
          window.fetch = (...parameters) => {
            if (refreshDelays.length === 2) nowMillis += 12000;
            return fetch(...parameters);
          };
          window.setTimeout = (callback, delayMillis) => {
            if (new Error().stack.includes("app.js")) refreshDelays.push(delayMillis);
            return setTimeout(callback, delayMillis);
          };
          """);
      Polling.waitUntil(
          "the page has refreshed three times",
          () -> Boolean.TRUE.equals(browser.executeScript("return refreshDelays.length > 2")));

      assertAll(
          () -> assertThat(browser.executeScript("return refreshDelays[2]")).isEqualTo(1_000L),
          () ->
              assertThat(readText(".timeline"))
                  .contains("Verification")
                  .doesNotContain("Cancelled"));
    }
  }

  private void checkPhoneLayoutAndContrast(String url) {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 700, "deviceScaleFactor", 1, "mobile", false));
    for (var page :
        Map.of("/", "bill", "/jobs/bill", "Committed runs", "/workers", "worker-0").entrySet()) {
      browser.get(url + "/#" + page.getKey());
      browser.navigate().refresh();
      waitForText(page.getValue());
      assertThat((Long) browser.executeScript("return document.documentElement.scrollWidth"))
          .as(page.getKey())
          .isLessThanOrEqualTo(360);
    }
    assertThat((List<?>) browser.executeScript(LOW_CONTRAST_SCRIPT)).isEmpty();
  }

  private void runJob(StartedCluster cluster, String id, Object... program) {
    cluster.runCommand(
        List.of("run", "--job-id", id, "--max-attempts", 1, List.of(program)),
        List.of("--input", directory.resolve("input"), "--output", directory.resolve(id)));
  }

  private void checkFiles(JsonNode report) throws IOException {
    waitForText("part-00000");
    assertThat(browser.findElements(By.cssSelector(".inputs tbody tr"))).hasSize(60);
    assertThat(browser.findElements(By.cssSelector(".outputs tbody tr"))).hasSize(16);
    assertThat(browser.findElement(By.cssSelector(".outputs")).getDomProperty("textContent"))
        .contains(report.get("outputFiles").findValuesAsText("crc32c"));

    clickButton("Download report");
    Path file = directory.resolve("files-report.json");
    Polling.waitUntil("the report is saved", () -> file.toFile().length() > 0);
    assertThat(new ObjectMapper().readTree(file.toFile()).get("outputFiles"))
        .isEqualTo(report.get("outputFiles"));
  }
}
