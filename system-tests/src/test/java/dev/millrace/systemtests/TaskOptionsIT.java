package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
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
  void theDefaultFindsTheOneRandomReducerThatHasInput() throws IOException {
    Files.writeString(directory.resolve("input"), "row\n");
    CommandResult result =
        runOnInput(
            7, "--mapper", "cat", "--reducer", "if grep -q .; then " + RANDOM_COMMAND + "; fi");

    assertThat(result.stderr()).containsPattern("Reduce \\d is nondeterministic");
    assertThat(getOutput()).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "cat, cat, ''",
    "sed s/$/$$/, cat, Map 0 is nondeterministic",
    "cat, sed s/$/$$/, Reduce 0 is nondeterministic"
  })
  void largeTasksAreRepeatedOnlyIfTheirPrefixesDiffer(String mapper, String reducer, String failure)
      throws IOException {
    List<String> rows =
        IntStream.range(100_000, 200_000)
            .mapToObj(key -> key + "\t" + UUID.randomUUID() + "x".repeat(50))
            .toList();
    Files.write(directory.resolve("input"), rows);
    CommandResult result =
        runOnInput(1, "--split-size", "16m", "--mapper", mapper, "--reducer", reducer);

    if (failure.isEmpty()) {
      result.requireSuccess();
      assertThat(result.stdout() + result.stderr()).doesNotContain("for verification");
      assertThat(SharedCluster.readRows(getOutput())).isEqualTo(rows);
    } else {
      assertThat(result.stderr()).contains(failure);
    }
  }

  @Test
  void aJobThatNoWorkerCanHoldIsRefused() throws IOException {
    CommandResult result = runJob("--mapper", "cat", "--task-memory", "900g");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("No worker can hold --task-memory 921600m");
  }

  private CommandResult runJob(Object... options) throws IOException {
    Files.writeString(directory.resolve("input"), "row\n");
    return runOnInput(1, options);
  }

  private CommandResult runOnInput(int reducerCount, Object... options) throws IOException {
    Path input = directory.resolve("input");
    return SharedCluster.getClient()
        .runCommand(
            "run",
            List.of("--input", input, "--output", getOutput(), "--reducers", reducerCount),
            List.of(options));
  }

  private Path getOutput() {
    return directory.resolve("output");
  }
}
