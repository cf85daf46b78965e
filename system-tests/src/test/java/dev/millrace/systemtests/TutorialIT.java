package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TutorialIT {
  private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @Test
  void everyShellBlockRuns(@TempDir Path directory) throws IOException {
    String script =
        SHELL_BLOCK
            .matcher(Files.readString(Cli.DISTRIBUTION.resolve("docs/tutorial.md")))
            .results()
            .map(block -> block.group(1))
            .collect(Collectors.joining());
    Files.writeString(directory.resolve("tutorial.sh"), script);
    ProcessBuilder shell =
        Cli.buildProcess().command("bash", "-e", "tutorial.sh").directory(directory.toFile());
    shell.environment().put("PATH", Cli.DISTRIBUTION.resolve("bin") + ":" + System.getenv("PATH"));
    try {
      CommandResult result = Cli.runProcess(shell).requireSuccess();
      assertThat(result.stdout())
          .contains(
              "spring-sale\t2027-01-07T09:00:00Z\t2\t0.34\t0.2100\n",
              "Café Noir\t35\nSmith, Inc.\t200\n",
              "exit code 1",
              "Acme\t5\n",
              "\tAcme,n/a\n");
    } finally {
      Cli.runCommand("cluster", "stop", "--dir", directory.resolve("cluster"));
    }
  }
}
