package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The options {@code --verify} and {@code --task-memory}, on real executors. */
class TaskOptionsIT {
  /** Its one row differs in each attempt. */
  private static final String RANDOM_COMMAND = "cat >/dev/null; od -An -N8 -tx8 /dev/urandom";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"true, Map 0", "false, Reduce 0"})
  void aNondeterministicTaskFailsTheJobUnlessVerificationIsOff(boolean isMap, String task)
      throws IOException {
    List<String> program =
        List.of(
            "--mapper",
            isMap ? RANDOM_COMMAND : "cat",
            "--reducer",
            isMap ? "cat" : RANDOM_COMMAND);

    CommandResult result = runJob(program, "--verify", "all");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr()).contains(task + " is nondeterministic");
    assertThat(getOutput()).doesNotExist();
    runJob(program, "--verify", "off").requireSuccess();
  }

  @Test
  void aDeterministicJobPassesAndCountsEachRowOnce() throws IOException {
    runJob("--mapper", "cat", "--reducer", "cat", "--verify", "all").requireSuccess();

    assertThat(SharedCluster.readRows(getOutput())).containsExactly("row\t");
  }

  @Test
  void aJobThatNoWorkerCanHoldIsRefused() throws IOException {
    CommandResult result = runJob("--mapper", "cat", "--task-memory", "900g");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("No worker can hold --task-memory 921600m");
  }

  private CommandResult runJob(Object... options) throws IOException {
    Path input = Files.writeString(directory.resolve("input"), "row\n");
    return SharedCluster.getClient()
        .runCommand(
            "run",
            List.of("--input", input, "--output", getOutput(), "--reducers", 1),
            List.of(options));
  }

  private Path getOutput() {
    return directory.resolve("output");
  }
}
