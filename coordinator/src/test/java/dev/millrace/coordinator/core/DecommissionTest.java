package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.WorkerView;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers that announce their exit. */
class DecommissionTest {
  private final ModelCluster cluster = ModelCluster.withWorkers(10);
  private final ModelJob job = new ModelJob("job", 60, 10);
  private final List<ModelWorker> leaving = List.copyOf(cluster.workers.subList(0, 5));

  DecommissionTest() {
    job.replicasSucceed = true;
    job.segmentBytes = 2 << 20;
    job.request.setBackupsEnabled(false);
  }

  @Test
  void anIdleWorkerLeavesAtOnceAndIsNotLost() {
    cluster.runFor(1_000);
    leaving.getFirst().startDecommission(25_000);
    cluster.runFor(200);

    assertThat(leaving.getFirst().isAlive()).isFalse();
    assertThat(cluster.sendRequest(new Request.ListWorkers())).hasSize(9);
    assertThat(cluster.sendRequest(new Request.GetMetrics()).lostWorkers()).isZero();
  }

  @Test
  void noWorkIsRepeatedAfterASufficientNotice() {
    cluster.submitJob(job);
    cluster.runFor(2_500);
    leaving.forEach(worker -> worker.startDecommission(25_000));
    cluster.runFor(3_000);

    assertThat(leaving).noneMatch(ModelWorker::isAlive);
    cluster.awaitCommit(job);
    assertThat(cluster.getTimeline(job))
        .noneMatch(attempt -> attempt.reason() == AttemptReason.RERUN)
        .noneMatch(attempt -> attempt.state() == AttemptState.LOST);
  }

  @Test
  void anAttemptThatCannotFinishMovesAtOnce() {
    job.mapCpuMillis = 60_000;
    cluster.submitJob(job);
    cluster.runFor(5_000);
    cluster.sendRequest(
        new Request.DrainWorker(ModelCluster.ADMINISTRATOR, "worker-0", true, 25_000L));
    cluster.runFor(300);

    assertThat(cluster.getWorker("worker-0").isAlive()).isFalse();
    assertThat(cluster.getTimeline(job))
        .filteredOn(attempt -> attempt.workerId().equals("worker-0"))
        .extracting(AttemptView::state)
        .containsExactly(AttemptState.CANCELLED);
  }

  @Test
  void aWorkerThatMissesTheRequestToLeaveGetsItWhenItReconnects() {
    cluster.runFor(1_000);
    ModelWorker worker = leaving.getFirst();
    worker.paused = true;
    cluster.sendRequest(
        new Request.DrainWorker(ModelCluster.ADMINISTRATOR, worker.id, true, 25_000L));
    cluster.runFor(100);
    worker.closeConnection();
    worker.paused = false;

    cluster.runFor(3_000);

    assertThat(worker.isAlive()).isFalse();
  }

  @Test
  void aNoticeThatEndsInMidHandoverCostsOnlyReruns() {
    cluster.replicaWriteRate = _ -> 1_000;
    cluster.submitJob(job);
    cluster.runFor(2_500);
    leaving.forEach(worker -> worker.startDecommission(2_000));

    cluster.awaitCommit(job);

    assertThat(cluster.getTimeline(job))
        .anyMatch(attempt -> attempt.reason() == AttemptReason.RERUN);
  }

  @Test
  void aClusterThatFollowsTheNeededSlotsGrowsFromZeroInMidJob() {
    assertThat(getNeededSlots()).isZero();
    cluster.submitJob(job);
    cluster.runFor(2_500);
    cluster.workers.forEach(worker -> worker.startDecommission(25_000));
    cluster.runFor(200_000);
    int finishedCount = cluster.getStatus(job).summary().maps().finished();

    assertThat(cluster.workers).noneMatch(ModelWorker::isAlive);
    assertThat(getNeededSlots()).isEqualTo(job.mapCount - finishedCount).isBetween(1L, 50L);
    cluster.addWorkers((int) getNeededSlots(), 1);
    cluster.runUntil(() -> cluster.getStatus(job).summary().maps().finished() == job.mapCount);
    assertThat(getNeededSlots()).isEqualTo(job.reducerCount);
    assertThat(cluster.awaitCommit(job).attempts().reruns()).isZero();
    assertThat(getNeededSlots()).isZero();
  }

  private long getNeededSlots() {
    return cluster.sendRequest(new Request.GetMetrics()).neededSlots();
  }

  @Test
  void aNoticeSurvivesAFailover() {
    cluster.submitJob(job);
    cluster.runFor(2_500);
    leaving.forEach(worker -> worker.startDecommission(25_000));
    cluster.restartCoordinator();
    cluster.runFor(4_000);

    assertThat(leaving).noneMatch(ModelWorker::isAlive);
    cluster.awaitCommit(job);
  }

  @Test
  void aSuccessorDoesNotWaitForWorkersThatHaveLeft() {
    cluster.submitJob(job);
    cluster.runFor(2_500);
    cluster.workers.subList(0, 8).forEach(worker -> worker.startDecommission(25_000));
    cluster.runUntil(() -> cluster.workers.stream().filter(ModelWorker::isAlive).count() == 2);
    cluster.compactLog();
    cluster.restartCoordinator();
    int startedCount = cluster.startedAttempts.size();
    cluster.runFor(2_000);

    assertThat(cluster.startedAttempts).hasSizeGreaterThan(startedCount);
    assertThat(cluster.sendRequest(new Request.ListWorkers()))
        .extracting(WorkerView::state)
        .containsOnly(WorkerView.State.HEALTHY);
  }
}
