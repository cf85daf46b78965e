package dev.millrace.systemtests.operator;

import dev.millrace.systemtests.support.Polling;
import dev.millrace.testsupport.ExternalPrograms;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the web UI in headless Chromium. Tests are skipped without chromium and chromedriver. */
abstract class WebUiTestBase {
  @TempDir Path directory;
  ChromeDriver browser;

  /** Starts a browser that downloads into {@link #directory}. */
  void startBrowser(String... arguments) {
    Optional<File> binary = findProgram("chromium");
    Optional<File> driver = findProgram("chromedriver");
    ExternalPrograms.assumeInstalled("chromium", binary.isPresent());
    ExternalPrograms.assumeInstalled("chromedriver", driver.isPresent());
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
    options.addArguments(arguments);
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", directory.toString()));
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

  void clickButton(String text) {
    browser.findElement(By.xpath("//button[starts-with(., '" + text + "')]")).click();
  }

  String readText(String selector) {
    try {
      return browser.findElement(By.cssSelector(selector)).getText();
    } catch (WebDriverException _) {
      return ""; // The page is being replaced.
    }
  }

  void waitForText(String text) {
    Polling.waitUntil("the page shows " + text, () -> readText("body").contains(text));
  }

  private static Optional<File> findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(":"))
        .map(parent -> new File(parent, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
