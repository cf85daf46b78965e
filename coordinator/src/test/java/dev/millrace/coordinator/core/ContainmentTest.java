package dev.millrace.coordinator.core;

import static dev.millrace.coordinator.core.model.ModelCluster.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.RejectionReason;
import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.view.JobReport;
import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.TaskKind;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** One job must not take the coordinator's heap, its storage or its leadership from the others. */
class ContainmentTest {
  private static final int HEAP_BYTES = 3 << 20;

  private final ModelJob culprit = new ModelJob("culprit", 20, 2);
  private final ModelJob other = new ModelJob("other", 20, 2);

  @Test
  void admitsJobsByTheBytesOfTheirPlans() {
    ModelCluster cluster = createSmallCluster();
    for (ModelJob job : List.of(culprit, other)) {
      job.request.addInputUris("file:/" + "a".repeat(HEAP_BYTES / 15));
    }
    cluster.submitJob(culprit);
    assertThat(cluster.expectRejection(cluster.buildSubmission(other)))
        .isEqualTo(RejectionReason.QUEUE_FULL);
    cluster.sendRequest(new Request.CancelJob(ADMINISTRATOR, "culprit"));
    cluster.submitJob(other);
  }

  @Test
  void dropsTheFileListsOfOldReportsButKeepsTheirJobs() {
    ModelCluster cluster = createSmallCluster();
    cluster.addWorkers(4, 50);
    for (int index = 0; index < 4; index++) {
      cluster.runJob(new ModelJob("job-" + index, 1_200, 0));
    }
    cluster.runFor(100);
    cluster.restartCoordinator();
    JobReport oldest = cluster.sendRequest(new Request.GetReport("job-0"));
    assertThat(oldest.outputFiles()).isEmpty();
    assertThat(oldest.status().warnings()).singleElement().asString().contains("no longer lists");
    assertThat(cluster.sendRequest(new Request.GetReport("job-3")).outputFiles()).hasSize(1_200);
  }

  @Test
  void failsTheJobWhoseResultsExhaustTheHeap() {
    ModelCluster cluster = createSmallCluster();
    cluster.addWorkers(2, 1);
    culprit.outcomeEditor =
        (_, ended) -> ended.getResultBuilder().putCounters("a".repeat(HEAP_BYTES / 20), 1);
    assertOnlyCulpritFails(cluster, "exhausts the coordinator's heap");
  }

  @Test
  void failsOnlyTheLargestOfTheJobsThatFillStorage() {
    ModelCluster cluster = ModelCluster.withWorkers(4);
    BooleanSupplier isFull =
        () ->
            cluster.storageOperations.stream()
                .noneMatch(StorageOperation.DeleteAttemptFiles.class::isInstance);
    for (ModelJob job : List.of(culprit, other)) {
      job.outcomeEditor =
          (_, ended) -> {
            if (ended.getAttempt().getKind() == TaskKind.REDUCE && isFull.getAsBoolean()) {
              ended
                  .getFailureBuilder()
                  .setCause(FailureCause.STORAGE_UNAVAILABLE)
                  .setOverflowingStagedBytes(job.equals(culprit) ? 900 : 100);
            }
          };
    }
    assertOnlyCulpritFails(cluster, "does not fit into storage, of which its files took 900 bytes");
  }

  @Test
  void freesTheSpaceWhileTheLogIsStalled() {
    ModelCluster cluster = ModelCluster.withWorkers(4);
    culprit.outcomeEditor =
        (_, ended) ->
            ended
                .getFailureBuilder()
                .setCause(FailureCause.STORAGE_UNAVAILABLE)
                .setOverflowingStagedBytes(900);
    cluster.submitJob(culprit);
    cluster.logStalled = true;
    cluster.runFor(10_000);
    assertThat(cluster.storageOperations)
        .hasAtLeastOneElementOfType(StorageOperation.DeleteAttemptFiles.class);
  }

  @Test
  void runsAndCountsMapsWhileTheLogIsStalled() {
    ModelCluster cluster = ModelCluster.withWorkers(4);
    cluster.submitJob(other);
    cluster.logStalled = true;
    cluster.runFor(60_000);

    JobSummary summary = cluster.getStatus(other).summary();
    assertThat(summary.maps().finished()).isEqualTo(20);
    assertThat(summary.reduces().finished()).isZero();
    assertThat(summary.state().isTerminal()).isFalse();
  }

  @Test
  void failsOnlyTheJobThatCausesAnException() {
    ModelCluster cluster = ModelCluster.withWorkers(4);
    cluster.storageOverride =
        operation ->
            operation instanceof StorageOperation.AssembleOutput assemble
                    && assemble.plan().getOutputUri().endsWith("culprit")
                ? new StorageResult.FilesLost(List.of(-1))
                : null;
    assertOnlyCulpritFails(cluster, "The coordinator failed to schedule the job");
  }

  private void assertOnlyCulpritFails(ModelCluster cluster, String expectedFailure) {
    cluster.submitJob(culprit);
    cluster.submitJob(other);
    assertThat(cluster.awaitEnd(culprit).summary().failure()).contains(expectedFailure);
    cluster.awaitCommit(other);
  }

  private static ModelCluster createSmallCluster() {
    return new ModelCluster(new CoreConfig(200, 10_000, 10, 10_000, 10, 10, HEAP_BYTES, ""), 1);
  }
}
