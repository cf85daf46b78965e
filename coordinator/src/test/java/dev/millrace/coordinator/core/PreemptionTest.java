package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.model.DiskBoundCluster;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.VerifyMode;
import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

/** Preemption reaches its victims, and discards a bounded amount of work. */
class PreemptionTest {

  @Test
  void manySmallJobsInTheQuotaDoNotProtectALargeJobFromAHigherPriority() {
    ModelCluster cluster = ModelCluster.withWorkers(400);
    for (int index = 0; index < 40; index++) {
      ModelJob small = new ModelJob("small-" + index, 1, 0);
      small.mapCpuMillis = 9_000;
      small.request.setPriority(1);
      cluster.submitJob(small);
    }
    cluster.submitJob(createLongJob("low", "bob", 2));
    ModelJob high = createLongJob("high", "carol", 8);

    cluster.submitJob(high);
    cluster.runFor(500);

    assertThat(cluster.getStatus(high).summary().maps().running()).isEqualTo(360);
  }

  @Test
  void rerunsAfterSuccessiveWorkerLossesDiscardNoFetchedData() {
    DiskBoundCluster model = new DiskBoundCluster(1);
    ModelCluster cluster = model.cluster;
    ModelJob job = model.createSaturatingShuffle("job", 1_600, 640);
    job.replicasSucceed = false;
    cluster.submitJob(job);
    while (cluster.getStatus(job).summary().maps().finished() < job.mapCount) {
      cluster.runFor(500);
    }

    for (int index = 0; index < 3; index++) {
      cluster.runFor(3_000);
      cluster.workers.get(index).killProcess();
    }
    JobStatus status = cluster.awaitCommit(job);

    assertThat(status.attempts().reruns()).isGreaterThan(160);
    assertThat(status.attempts().preempted()).isZero();
  }

  @Test
  void rerunsBorrowEverySlotFromTheReducers() {
    ModelCluster cluster = ModelCluster.withWorkers(16);
    ModelJob job = new ModelJob("job", 320, 16);
    job.segmentBytes = 10_000;
    cluster.isFetchBlocked = (_, source) -> cluster.workers.indexOf(source) < 4;
    job.request.setBackupsEnabled(false);
    cluster.submitJob(job);
    cluster.runUntil(() -> cluster.getStatus(job).summary().maps().finished() == job.mapCount);
    cluster.runFor(1_500);

    cluster.workers.subList(0, 4).forEach(ModelWorker::killProcess);
    cluster.runFor(500);

    assertThat(cluster.getStatus(job).summary().maps().running()).isEqualTo(12);
  }

  @Test
  void aRerunFindsTheOnlyReducerWhoseSlotItMayBorrowBehindManyOthers() {
    ModelCluster cluster = ModelCluster.withWorkers(200);
    ModelJob job = new ModelJob("job", 200, 200);
    job.segmentBytes = 4 << 20;
    job.replicasSucceed = false;
    job.request.setBackupsEnabled(false);
    cluster.submitJob(job);
    cluster.runUntil(() -> cluster.startedAttempts.size() >= job.mapCount + job.reducerCount);
    List<String> workerIds =
        cluster.getTimeline(job).stream()
            .filter(attempt -> attempt.kind() == TaskKind.REDUCE)
            .map(AttemptView::workerId)
            .toList();
    for (String workerId : workerIds.subList(1, workerIds.size())) {
      cluster.postRequest(new Request.DrainWorker(ModelCluster.ADMINISTRATOR, workerId, true));
    }
    cluster.runFor(100);

    cluster.getWorker(workerIds.getLast()).killProcess();
    cluster.runFor(500);

    assertThat(cluster.getTimeline(job))
        .filteredOn(attempt -> attempt.reason() == AttemptReason.RERUN)
        .extracting(AttemptView::workerId)
        .containsExactly(workerIds.getFirst());
  }

  @Test
  void rerunsPreemptNoReducerWhileTheYoungestIsOnAnUnusableWorker() {
    ModelCluster cluster = ModelCluster.withWorkers(16);
    ModelJob job = new ModelJob("job", 320, 17);
    job.mapCpuMillis = 3_000;
    job.segmentBytes = 8 << 20;
    job.request.setVerify(VerifyMode.VERIFY_OFF);
    cluster.submitJob(job);
    cluster.runUntil(() -> cluster.startedAttempts.size() >= job.mapCount + 16);
    cluster.runFor(10_000);
    cluster.addWorkers(1, 1);
    ModelWorker added = cluster.workers.getLast();
    cluster.runUntil(() -> !added.receivedStarts.isEmpty());
    assertThat(added.receivedStarts.getFirst().getAttempt().getKind()).isEqualTo(TaskKind.REDUCE);
    cluster.sendRequest(new Request.DrainWorker(ModelCluster.ADMINISTRATOR, added.id, true));

    cluster.workers.getFirst().killProcess();
    cluster.runFor(2_500);

    assertThat(cluster.getStatus(job).summary().maps().running()).isEqualTo(15);
    assertThat(cluster.awaitCommit(job).attempts().preempted()).isZero();
    assertThat(added.receivedStarts).hasSize(1);
  }

  @Test
  void aHigherPriorityPreemptsAMapTogetherWithTheReducerWhoseSlotItHasBorrowed() {
    ModelCluster cluster = ModelCluster.withWorkers(4);
    ModelJob job = new ModelJob("job", 16, 4);
    job.mapCpuMillis = 3_000;
    job.segmentBytes = 64 << 20;
    cluster.submitJob(job);
    cluster.runUntil(() -> cluster.getStatus(job).summary().maps().finished() == job.mapCount);
    cluster.workers.getFirst().killProcess();
    cluster.runFor(100);
    assertThat(cluster.getStatus(job).summary().maps().running()).isEqualTo(3);
    assertThat(cluster.getStatus(job).summary().reduces().running()).isEqualTo(3);

    ModelJob high = createLongJob("high", "carol", 8);
    cluster.submitJob(high);
    cluster.runFor(100);

    assertThat(cluster.getStatus(high).summary().maps().running()).isEqualTo(3);
    assertThat(cluster.getStatus(job).attempts().preempted()).isEqualTo(6);
  }

  @Test
  void theExampleInTheManualHolds() {
    ModelCluster cluster = ModelCluster.withWorkers(100);
    ModelJob small = new ModelJob("small", 2, 0);
    small.request.setUser("carol");
    List<ModelJob> alice = List.of(createLongJob("a", "alice", 4), createLongJob("b", "alice", 4));
    ModelJob bob = createLongJob("bob", "bob", 4);
    ModelJob billing = createLongJob("billing", "finance", 8);
    ToIntFunction<ModelJob> countSlots = job -> cluster.getStatus(job).summary().maps().running();
    alice.forEach(job -> cluster.postRequest(cluster.buildSubmission(job)));
    cluster.runFor(500);
    assertThat(alice).extracting(countSlots::applyAsInt).containsExactly(50, 50);

    cluster.submitJob(bob);
    cluster.runFor(4_500);
    assertThat(countSlots.applyAsInt(bob)).isZero();
    cluster.runFor(1_000);
    assertThat(countSlots.applyAsInt(bob)).isEqualTo(33);

    cluster.submitJob(billing);
    cluster.runFor(100);
    assertThat(countSlots.applyAsInt(billing)).isEqualTo(100);

    cluster.submitJob(small);
    cluster.runFor(100);
    assertThat(countSlots.applyAsInt(small)).isEqualTo(2);
  }

  private static ModelJob createLongJob(String id, String user, int priority) {
    ModelJob job = new ModelJob(id, 800, 1);
    job.mapCpuMillis = 60_000;
    job.request.setUser(user).setPriority(priority);
    return job;
  }
}
