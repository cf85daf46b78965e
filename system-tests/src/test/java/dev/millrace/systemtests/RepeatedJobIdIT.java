package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exit code 0 says that the output exists and reflects the input of that moment. */
class RepeatedJobIdIT {
  private final String jobId = "day-" + UUID.randomUUID();
  @TempDir private Path directory;
  private Path output;

  @BeforeEach
  void chooseOutput() {
    output = directory.resolve("output");
  }

  @Test
  void reattachesOnlyWhileInputAndOutputAreUnchanged() throws IOException {
    addInput("early");
    assertThat(runJob("cat").requireSuccess().stderr()).doesNotContain("Reattached");
    assertThat(runJob("cat").requireSuccess().stderr()).contains("Reattached");

    Path part = output.resolve("part-00000");
    FileTime originalTime = Files.getLastModifiedTime(part);
    Files.setLastModifiedTime(part, FileTime.from(Instant.now().plusSeconds(60)));
    assertRefused(runJob("cat"), "has been changed or replaced");
    Files.setLastModifiedTime(part, originalTime);

    addInput("late");
    assertRefused(runJob("cat"), "its input has changed");
    FileTrees.deleteContents(output);
    assertRefused(runJob("cat"), "has been changed or replaced");
    Files.delete(output);
    runJob("cat").requireSuccess();
    assertThat(SharedCluster.readRows(output)).containsExactly("early", "late");
  }

  @Test
  void overwritesOnlyIfTheInputOrTheProgramHasChanged() throws IOException {
    addInput("early");
    runJob("cat", "--overwrite").requireSuccess();
    assertThat(runJob("cat", "--overwrite").requireSuccess().stderr()).contains("Reattached");
    addInput("late");
    assertThat(runJob("false", "--overwrite").exitCode()).isEqualTo(1);
    assertThat(SharedCluster.readRows(output)).containsExactly("early");
    runJob("cat", "--overwrite").requireSuccess();
    assertThat(SharedCluster.readRows(output)).containsExactly("early", "late");
    addInput("later");
    runJob("cat", "--overwrite").requireSuccess();
    assertThat(SharedCluster.readRows(output)).containsExactly("early", "late", "later");
    FileTrees.deleteContents(directory.resolve("input"));
    runJob("cat", "--overwrite", "--allow-empty-input").requireSuccess();
    assertThat(SharedCluster.listNames(output)).isEmpty();
    assertThat(SharedCluster.listNames(directory)).containsExactly("input", "output");
  }

  @Test
  void doesNotReattachToAnEditedOutputOrOneThatThePathNoLongerNames() throws IOException {
    addInput("row");
    Path link =
        Files.createSymbolicLink(
            directory.resolve("current"), Files.createDirectory(directory.resolve("first")));
    output = link.resolve("output");
    runJob("cat").requireSuccess();
    Files.writeString(output.resolve("part-00000"), "ROW\n");
    assertRefused(runJob("cat"), "has been changed or replaced");

    Files.delete(link);
    Files.createSymbolicLink(link, Files.createDirectory(directory.resolve("second")));
    runJob("cat").requireSuccess();
    assertThat(SharedCluster.readRows(output)).containsExactly("row");

    assertThat(runJob("ln -sfn first '" + link + "'; cat", "--overwrite").stderr())
        .contains("but now resolves to");
  }

  @Test
  void runsAFailedIdAgain() throws IOException {
    addInput("row");
    String mapper = "test -e '" + directory.resolve("repaired") + "' && cat";
    assertThat(runJob(mapper).exitCode()).isEqualTo(1);
    Files.createFile(directory.resolve("repaired"));
    runJob(mapper).requireSuccess();
    assertThat(SharedCluster.readRows(output)).containsExactly("row");
  }

  private CommandResult runJob(String mapper, Object... options) throws IOException {
    return SharedCluster.getClient()
        .runCommand(
            "run",
            List.of("--job-id", jobId, "--mapper", mapper, "--max-attempts", 1, "--reducers", 0),
            List.of("--input", directory.resolve("input"), "--output", output),
            List.of(options));
  }

  private static void assertRefused(CommandResult result, String cause) {
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains(cause);
  }

  private void addInput(String row) throws IOException {
    Files.writeString(Files.createDirectories(directory.resolve("input")).resolve(row), row + "\n");
  }
}
