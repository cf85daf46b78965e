package dev.millrace.coordinator.commit;

import static dev.millrace.coordinator.commit.TestCommitters.createCommitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.log.LogPosition;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.table.StorageResult;
import dev.millrace.table.directory.DirectoryScan;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job whose staging directory and output are both gone is never taken for a failed one. */
class UnknownOutcomeTest {
  private static final JobKey KEY = JobKey.getDefaultInstance();

  private final FileSystem storage = new FileStorage();
  @TempDir private Path directory;
  private Path state;
  private JobPlan plan;
  private String identity;

  @BeforeEach
  void submitJob() throws IOException {
    state = directory.resolve("cluster/state");
    Files.createDirectories(state);
    JobRequest request =
        JobRequest.newBuilder()
            .addInputUris(Files.writeString(directory.resolve("input"), "a\n").toString())
            .setOutputUri(directory.resolve("table/output").toString())
            .build();
    var listed =
        (StorageResult.Listed) runOperation(new StorageOperation.PlanJob(KEY, request, false));
    plan = ((StorageResult.Planned) listed.result()).plan();
    var creation = new StorageOperation.PrepareOutput(KEY, plan, Map.of(), 0, List.of());
    identity = ((StorageResult.Assembled) runOperation(creation)).commitHandle();
  }

  @Test
  void reportsAJobThatHasNotCommittedAsMissing() throws IOException {
    assertThat(deleteTableAndVerify()).isEqualTo(new StorageResult.StagingMissing());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "cp -a cluster/state copy; cp -a copy/. cluster/state",
        "cd cluster && mv state original && cp -a original state; cd cluster && rm -r state && mv original state",
        "mv cluster original && cp -a original cluster; rm -r cluster && mv original cluster",
        "mv cluster original && cp -a original cluster; rm -r cluster && mv original cluster && touch cluster/notes"
      })
  void doesNotFailAPublishedJobAfterARestore(String copyScript, String restoreScript)
      throws Exception {
    runCommand(copyScript);
    publishOutput();
    runCommand(restoreScript);
    assertThat(deleteTableAndVerify()).isEqualTo(new StorageResult.StagingMissing());
  }

  @Test
  void doesNotFailAJobThatACopyHasPublishedAtAnotherPath() throws Exception {
    runCommand("cp -a cluster/state copy");
    state = directory.resolve("copy");
    publishOutput();
    state = directory.resolve("cluster/state");
    assertThat(deleteTableAndVerify()).isEqualTo(new StorageResult.StagingMissing());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPermanentErrorHidesTheOutcome(boolean isPublished) {
    if (isPublished) {
      publishOutput();
    }
    var denying =
        (FileSystem)
            Proxy.newProxyInstance(
                FileSystem.class.getClassLoader(),
                new Class<?>[] {FileSystem.class},
                (_, _, _) -> {
                  throw new StorageException("denied");
                });
    var verification = new StorageOperation.ResolveOutcome(KEY, plan, identity);
    assertThat(
            createRunner()
                .runOperation(verification, new DirectoryScan(denying), createCommitter(denying)))
        .isEqualTo(new StorageResult.Unverifiable("denied"));
  }

  private void publishOutput() {
    assertThat(
            runOperation(
                new StorageOperation.CommitOutput(KEY, plan, 0, identity, "", 0, 0, Map.of())))
        .isEqualTo(new StorageResult.Committed());
  }

  private StorageResult deleteTableAndVerify() throws StorageException {
    storage.deleteRecursively(StoragePath.of(directory.resolve("table")));
    return runOperation(new StorageOperation.ResolveOutcome(KEY, plan, identity));
  }

  private void runCommand(String script) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", script).directory(directory.toFile()).start().waitFor())
        .isZero();
  }

  private StorageResult runOperation(StorageOperation operation) {
    return createRunner()
        .runOperation(operation, new DirectoryScan(storage), createCommitter(storage));
  }

  private StorageOperationRunner createRunner() {
    StoragePath path = StoragePath.of(state);
    return new StorageOperationRunner(
        new ArtifactStore(storage, path, LogPosition.getDefaultInstance()));
  }
}
