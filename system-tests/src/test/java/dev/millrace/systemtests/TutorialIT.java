package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.Cli;
import dev.millrace.testsupport.s3.SeaweedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TutorialIT {
  private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);
  private static final String NIGHTLY_HEADING = "## Bill every night";

  @TempDir private Path directory;

  @Test
  void firstJobsRun() throws IOException {
    String tutorial = readTutorial();
    assertThat(
            runShellBlocks(tutorial.substring(0, tutorial.indexOf(NIGHTLY_HEADING)), "", "cluster"))
        .contains(
            "spring-sale\t2027-01-07T09:00:00Z\t2\t0.34\t0.2100\n",
            "Café Noir\t35\nSmith, Inc.\t200\n",
            "exit code 1",
            "Acme\t5\n",
            "\tAcme,n/a\n");
  }

  @Test
  void nightlyJobCountsDuplicateAndLateEventsOnce() throws IOException {
    SeaweedServer.assumeInstalled();
    String tutorial = readTutorial();
    String section = tutorial.substring(tutorial.indexOf(NIGHTLY_HEADING));
    String pathSuffix = ":" + SeaweedServer.findProgram().orElseThrow().getParent();
    assertThat(runShellBlocks(section, pathSuffix, "lake"))
        .contains("2027-01-07\t2\t0.335000000000000000\n2027-01-08\t1\t1.005000000000000000\n");
  }

  private static String readTutorial() throws IOException {
    return Files.readString(Cli.DISTRIBUTION.resolve("docs/tutorial.md"));
  }

  /** Returns the standard output of the shell blocks in {@code markdown}. */
  private String runShellBlocks(String markdown, String pathSuffix, String clusterDirectory)
      throws IOException {
    String script =
        SHELL_BLOCK
            .matcher(markdown)
            .results()
            .map(block -> block.group(1))
            .collect(Collectors.joining());
    Files.writeString(directory.resolve("tutorial.sh"), script);
    ProcessBuilder shell =
        Cli.buildProcess().command("bash", "-e", "tutorial.sh").directory(directory.toFile());
    shell
        .environment()
        .put("PATH", Cli.DISTRIBUTION.resolve("bin") + ":" + System.getenv("PATH") + pathSuffix);
    try {
      return Cli.runProcess(shell).requireSuccess().stdout();
    } finally {
      Cli.runCommand("cluster", "stop", "--dir", directory.resolve(clusterDirectory));
    }
  }
}
