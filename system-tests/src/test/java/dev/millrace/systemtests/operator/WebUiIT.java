package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.systemtests.support.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogType;

/** Drives the web UI in headless Chromium. It is skipped without chromium and chromedriver. */
class WebUiIT {
  private static final String MARKUP_NAME = "<script>alert(1)</script><b>bold</b>";

  @TempDir private Path directory;
  private ChromeDriver browser;

  @BeforeEach
  void startBrowser() {
    Optional<File> binary = findProgram("chromium");
    Optional<File> driver = findProgram("chromedriver");
    assumeTrue(
        binary.isPresent() && driver.isPresent(), "chromium and chromedriver are not on PATH");
    var options = new ChromeOptions().setBinary(binary.get());
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--no-first-run",
        "--window-size=1400,1200",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium does not start as root otherwise.
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.get()).build(), options);
  }

  @AfterEach
  void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void showsLiveJobsOnlyAfterSignIn() throws Exception {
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
    browser.findElement(By.cssSelector("option[value='7']")).click();
    waitForText("priority 7");
    browser.findElement(By.cssSelector("button.danger")).click();
    browser.switchTo().alert().accept();
    waitForText("Failed");
  }

  private void waitForText(String text) {
    Polling.waitUntil(
        "the page shows " + text,
        () -> browser.findElement(By.tagName("body")).getText().contains(text));
  }

  private static Optional<File> findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(":"))
        .map(parent -> new File(parent, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
