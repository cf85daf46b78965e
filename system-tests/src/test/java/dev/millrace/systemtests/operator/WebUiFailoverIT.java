package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.transport.LoopbackPorts;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.cluster.NodeProcess;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WindowType;

/** The page follows a new leader, over HTTPS, in a browser that trusts only cluster.crt. */
@Execution(ExecutionMode.CONCURRENT)
class WebUiFailoverIT extends WebUiTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsNewLeaderAndSaysWhatItLacks(boolean leaderHangs) throws Exception {
    Path keys = directory.resolve("keys");
    Cli.runCommand("keys", "generate", "--dir", keys).requireSuccess();
    startBrowser(
        "--ignore-certificate-errors-spki-list=" + hashPublicKey(keys.resolve("cluster.crt")));
    List<Integer> httpPorts = List.of(LoopbackPorts.allocatePort(), LoopbackPorts.allocatePort());
    List<Integer> controlPorts =
        List.of(LoopbackPorts.allocatePort(), LoopbackPorts.allocatePort());
    List<String> urls = httpPorts.stream().map(port -> "https://127.0.0.1:" + port).toList();
    List<Object> connection =
        List.of(
            List.of(
                "--cluster", String.join(",", urls), "--token-file", keys.resolve("admin.token")),
            List.of("--certificate", keys.resolve("cluster.crt")));
    try (var first = createCoordinator(httpPorts.get(0), controlPorts.get(0));
        var second = createCoordinator(httpPorts.get(1), controlPorts.get(1));
        var worker =
            createNode(
                "worker",
                List.of("worker", "--slots", 1, "--data-directory", directory.resolve("data")),
                "--coordinators=127.0.0.1:%d,127.0.0.1:%d".formatted(controlPorts.toArray()))) {
      first.start();
      worker.start();
      var ended = new GatedJob(directory, "ended");
      ended.openGate();
      Cli.runCommand(ended.createArguments(), connection).requireSuccess();
      second.start();
      var running = new GatedJob(directory, "running");
      Cli.runCommand(running.createArguments(), connection, "--detach").requireSuccess();
      waitUntilLeaderKnowsStandby(connection, urls.get(1));
      browser.get(urls.get(0) + "/#/jobs/running");
      waitForText("Waiting for");
      String disconnectedTab = openDisconnectedTab();

      if (leaderHangs) {
        first.pause();
        clickButton("Set priority");
        waitForText("before it confirmed your request");
      } else {
        first.kill();
      }

      waitForText("only the successful ones are shown");
      assertThat(browser.getCurrentUrl()).isEqualTo(urls.get(1) + "/#/jobs/running");
      running.openGate();
      waitForText("Committed");
      browser.navigate().back();
      waitForText("Deadlines at risk");
      browser.get(urls.get(1) + "/#/jobs/ended");
      waitForText("its timeline was not kept");
      browser.findElement(By.linkText("Workers")).click();
      waitForText("Workers that have been down since before then are not listed");
      assertThat(Cli.runCommand("status", "ended", connection).stdout()).contains("New leader");

      first.kill();
      first.start();
      assertSignOutLeavesNoToken(urls, disconnectedTab);
    }
  }

  /**
   * Opens the current page in a tab that cannot find a leader by itself, and returns its handle.
   */
  private String openDisconnectedTab() {
    String firstTab = browser.getWindowHandle();
    String url = browser.getCurrentUrl();
    browser.switchTo().newWindow(WindowType.TAB).get(url);
    waitForText("Waiting for");
    browser.executeScript("window.fetch = () => Promise.reject(new TypeError())");
    String disconnectedTab = browser.getWindowHandle();
    browser.switchTo().window(firstTab);
    return disconnectedTab;
  }

  private void assertSignOutLeavesNoToken(List<String> urls, String disconnectedTab) {
    String firstTab = browser.getWindowHandle();
    browser.switchTo().newWindow(WindowType.TAB).get(urls.get(1) + "/#/jobs/ended");
    waitForText("its timeline was not kept");
    browser.findElement(By.id("sign-out")).click();
    browser.switchTo().window(disconnectedTab);
    assertThat(browser.getCurrentUrl())
        .as("a tab with %s token(s)", browser.executeScript("return sessionStorage.length"))
        .startsWith(urls.get(1));
    waitForText("Paste your token");
    assertThat(browser.executeScript("return sessionStorage.length")).isEqualTo(0L);
    browser.switchTo().window(firstTab);
    waitForText("Paste your token");

    for (String url : urls) {
      Polling.waitUntil(url + " serves the page", () -> tryOpenPage(url));
      waitForText("Paste your token");
      assertThat(browser.getCurrentUrl()).startsWith(url);
      assertThat(browser.executeScript("return localStorage.length + sessionStorage.length"))
          .isEqualTo(0L);
    }
  }

  private boolean tryOpenPage(String url) {
    try {
      browser.get(url);
      return true;
    } catch (WebDriverException e) {
      return false;
    }
  }

  /** Signs in. Only a page that was loaded afterwards may connect to the standby. */
  private void waitUntilLeaderKnowsStandby(List<Object> connection, String standbyUrl) {
    browser.get(Cli.runCommand("ui", connection).requireSuccess().stdout().strip());
    String script =
        "return fetch('/').then((reply) => reply.headers.get('Content-Security-Policy'))";
    Polling.waitUntil(
        "the leader knows its standby",
        () -> String.valueOf(browser.executeScript(script)).contains(standbyUrl));
    browser.navigate().refresh();
  }

  private NodeProcess createCoordinator(int httpPort, int controlPort) throws IOException {
    return createNode(
        "coordinator-" + httpPort,
        List.of("coordinator", "--http-port", httpPort, "--control-port", controlPort),
        List.of("--state-uri", directory.resolve("state").toUri()));
  }

  /** A node uses TLS only if it is bound to more than loopback. */
  private NodeProcess createNode(String id, Object... arguments) throws IOException {
    return new NodeProcess(
        id,
        Cli.buildProcess(
            List.of(arguments),
            List.of("--key-directory", directory.resolve("keys")),
            List.of("--bind-host", "0.0.0.0", "--advertised-host", "127.0.0.1")),
        directory);
  }

  private static String hashPublicKey(Path certificateFile)
      throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      byte[] key =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(input)
              .getPublicKey()
              .getEncoded();
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-256").digest(key));
    }
  }
}
