package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mistake gives a short message that names its cause, and leaves no output. */
class ErrorMessagesIT {
  private static final Path WORD_COUNT = SharedCluster.EXAMPLES.resolve("WordCount.java");
  private static final int MAX_LINE_COUNT = 30;

  @TempDir Path directory;
  private Path input;
  private Path output;

  @BeforeEach
  void writeInput() throws IOException {
    input = Files.writeString(directory.resolve("amounts.tsv"), "a\t1\nb\t2\nc\tseven\n");
    output = Files.createDirectory(directory.resolve("results")).resolve("output");
  }

  @Test
  void compileErrorNamesTheLine() throws IOException {
    CommandResult result =
        runJob(writeJob("output.emit(line.toString(), missingVariable);"), input);

    assertRefused(result, 2, "Amounts.java:5", "missingVariable");
  }

  @Test
  void missingInputNamesThePath() throws IOException {
    assertRefused(runJob(WORD_COUNT, directory.resolve("absent.tsv")), 2, "absent.tsv");
  }

  @Test
  void existingOutputIsRefusedAndKept() throws IOException {
    Path existing = Files.writeString(Files.createDirectory(output).resolve("invoice"), "keep");

    CommandResult result = runJob(WORD_COUNT, input);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains(output.toString(), "exists");
    assertThat(SharedCluster.listNames(output)).containsExactly("invoice");
    assertThat(existing).hasContent("keep");
  }

  @Test
  void exceptionInMapNamesTheRecordAndTheUsersFrames() throws IOException {
    CommandResult result =
        runJob(
            writeJob("output.emit(\"total\", Long.parseLong(line.getField(1).toString()));"),
            input);

    assertRefused(
        result, 1, "amounts.tsv", "offset 8", "seven", "NumberFormatException", "Amounts.java:5");
  }

  @Test
  void jobThatExitsItsExecutorFailsAndHarmsNoOtherJob() throws IOException {
    assertRefused(runJob(writeJob("Runtime.getRuntime().halt(0);"), input), 1, "exit");

    runJob(WORD_COUNT, input).requireSuccess();
  }

  @Test
  void wrongTokenIsRefused() throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("wrong.token"), "wrong");

    CommandResult result =
        Cli.runCommand(
            "run",
            WORD_COUNT,
            List.of("--input", input, "--output", output),
            List.of(
                "--cluster",
                SharedCluster.getClient().getUrls().getFirst(),
                "--token-file",
                tokenFile));

    assertRefused(result, 2, "token");
  }

  private Path writeJob(String mapBody) throws IOException {
    return Files.writeString(
        directory.resolve("Amounts.java"),
        """
        import dev.millrace.api.*;

        public class Amounts implements SumJob<String, Long> {
          public void map(Line line, Emitter<String, Long> output) {
            %s
          }
        }
        """
            .formatted(mapBody));
  }

  private CommandResult runJob(Path job, Path jobInput) throws IOException {
    return SharedCluster.getClient()
        .runCommand("run", job, "--input", jobInput, "--output", output);
  }

  private void assertRefused(CommandResult result, int exitCode, String... expectedTexts) {
    assertThat(result.stderr()).contains(expectedTexts).doesNotContain("at dev.millrace.");
    assertThat(result.stderr().lines()).hasSizeLessThan(MAX_LINE_COUNT);
    assertThat(result.exitCode()).isEqualTo(exitCode);
    assertThat(output).doesNotExist();
    Polling.waitUntil(
        "the staging directory is deleted", () -> output.getParent().toFile().list().length == 0);
  }
}
