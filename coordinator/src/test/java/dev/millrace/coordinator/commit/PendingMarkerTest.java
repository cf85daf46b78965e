package dev.millrace.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.coordinator.log.LogDirectory;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.log.LogPosition;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.testsupport.ExpectedFailure;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job whose files are gone fails only if it cannot have committed, and is else unknown. */
class PendingMarkerTest {
  private static final JobKey KEY = JobKey.getDefaultInstance();

  private final Storage storage = new FileStorage();
  @TempDir private Path directory;
  private Path state;
  private JobPlan plan;
  private String identity;

  @BeforeEach
  void submitJob() throws IOException {
    state = directory.resolve("cluster/state");
    startCoordinator();
    JobRequest request =
        JobRequest.newBuilder()
            .addInputUris(Files.writeString(directory.resolve("input"), "a\n").toString())
            .setOutputUri(directory.resolve("table/output").toString())
            .build();
    var listed = (StorageResult.Listed) runOperation(new StorageOperation.PlanJob(KEY, request));
    plan = ((StorageResult.Planned) listed.result()).plan();
    var creation = new StorageOperation.CreateStaging(KEY, plan, 0, Map.of(), Map.of());
    identity = ((StorageResult.Assembled) runOperation(creation)).outputIdentity();

    // The kernel's clock for file times advances in ticks.
    FileTime submitTime = Files.getLastModifiedTime(Files.createTempFile(directory, "tick", ""));
    await()
        .until(
            () ->
                Files.getLastModifiedTime(Files.createTempFile(directory, "tick", ""))
                        .compareTo(submitTime)
                    > 0);
  }

  @Test
  void failsAJobWhoseStagingDirectoryWasDeletedIfTheLogWasNotRestored() throws IOException {
    startCoordinator();
    assertThat(deleteTableAndVerify()).isInstanceOf(StorageResult.Failed.class);

    runOperation(new StorageOperation.DeleteStaging(KEY, plan.getStagingUri()));
    assertThat(state.resolve("pending")).isEmptyDirectory();
  }

  @Test
  @ExpectedFailure(bug = "unknown-outcome-after-restart", message = "StagingMissing")
  void failsAJobWhoseStagingDirectoryWasDeletedFromAnotherFileSystem() throws IOException {
    plan =
        plan.toBuilder()
            .setMarkerDirectoryUri(
                PendingMarker.chooseDirectoryUri(
                    storage, StoragePath.of(state), StoragePath.parse("hdfs://namenode/table"), ""))
            .build();
    assertThat(deleteTableAndVerify()).isInstanceOf(StorageResult.Failed.class);
  }

  @Test
  void doesNotFailAPublishedJobAfterACopyWasRestoredInPlace() throws Exception {
    runCommand("cp -a cluster/state copy");
    publishOutput();
    runCommand("cp -a copy/pending/. cluster/state/pending");
    assertThat(deleteTableAndVerify()).isEqualTo(new StorageResult.StagingMissing());
  }

  @Test
  void doesNotFailAJobThatACopyHasPublishedInPlaceOfTheOriginal() throws Exception {
    runCommand("cd cluster && mv state original && cp -a original state");
    publishOutput();
    runCommand("cd cluster && rm -r state && mv original state");
    assertThat(deleteTableAndVerify()).isEqualTo(new StorageResult.StagingMissing());
  }

  @Test
  void doesNotFailAJobThatACopyHasPublishedWhileAnAncestorWasRenamed() throws Exception {
    runCommand("mv cluster original && cp -a original cluster");
    publishOutput();
    runCommand("rm -r cluster && mv original cluster");
    assertThat(deleteTableAndVerify()).isEqualTo(new StorageResult.StagingMissing());
  }

  @Test
  @ExpectedFailure(bug = "unknown-outcome-after-restart", message = "staging directory was deleted")
  void doesNotFailSuchAJobAfterTheAncestorGotANewEntry() throws Exception {
    runCommand("mv cluster original && cp -a original cluster");
    publishOutput();
    runCommand("rm -r cluster && mv original cluster && touch cluster/notes");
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

  @Test
  void aPermanentErrorFailsOnlyAJobThatIsNotPublished() {
    var denying =
        (Storage)
            Proxy.newProxyInstance(
                Storage.class.getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, _, _) -> {
                  throw new StorageException("denied");
                });
    var verification = new StorageOperation.VerifyStaging(KEY, plan, identity);
    assertThat(createRunner().runOperation(verification, denying, false))
        .isEqualTo(new StorageResult.Failed("denied"));
    publishOutput();
    assertThat(createRunner().runOperation(verification, denying, false))
        .isEqualTo(new StorageResult.Unverifiable("denied"));
  }

  private void startCoordinator() throws StorageException {
    var log = new LogDirectory(storage, StoragePath.of(state.resolve("log")));
    log.createIfAbsent(1);
    log.restrictStateDirectory();
  }

  private void publishOutput() {
    assertThat(
            runOperation(
                new StorageOperation.PublishOutput(KEY, plan, 0, identity, "", 0, 0, Map.of())))
        .isEqualTo(new StorageResult.Published());
  }

  private StorageResult deleteTableAndVerify() throws StorageException {
    storage.deleteRecursively(StoragePath.of(directory.resolve("table")));
    return runOperation(new StorageOperation.VerifyStaging(KEY, plan, identity));
  }

  private void runCommand(String script) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", script).directory(directory.toFile()).start().waitFor())
        .isZero();
  }

  private StorageResult runOperation(StorageOperation operation) {
    return createRunner().runOperation(operation, storage, false);
  }

  private StorageOperationRunner createRunner() {
    StoragePath path = StoragePath.of(state);
    return new StorageOperationRunner(
        storage,
        path,
        new ArtifactStore(storage, path, LogPosition.getDefaultInstance()),
        new Random(1));
  }
}
