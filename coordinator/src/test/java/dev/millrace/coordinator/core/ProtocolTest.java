package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.view.AttemptCounts;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.FetchFailed;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.WorkerMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Messages that are repeated, late or large. */
class ProtocolTest {
  private final ModelCluster cluster = ModelCluster.withWorkers(4);
  private final ModelJob job = new ModelJob("job", 8, 4);

  @Test
  void repeatedResultsCountOnce() {
    job.outcomeEditor =
        (workerId, ended) -> {
          WorkerMessage.Builder copy = WorkerMessage.newBuilder().setAttemptEnded(ended);
          cluster.getWorker(workerId).sendMessage(copy);
          cluster.scheduleAction(300, () -> cluster.getWorker(workerId).sendMessage(copy));
        };

    assertThat(cluster.runJob(job).attempts().started()).isEqualTo(12);
  }

  @Test
  void aResultThatIsLostWithItsConnectionArrivesInTheRegistration() {
    job.request.setMaxAttempts(1);
    job.outcomeEditor = (workerId, _) -> cluster.getWorker(workerId).closeConnection();

    assertThat(cluster.runJob(job).summary().elapsedMillis()).isLessThan(3_500);
  }

  @Test
  void aCancelledReducerMakesNoSourceSuspect() {
    job.segmentBytes = 200 << 20;
    job.request.setBackupsEnabled(false);
    cluster.submitJob(job);
    cluster.runFor(2_500);
    List<AttemptId> reducers = List.copyOf(cluster.startedAttempts.subList(8, 12));
    ModelJob urgent = new ModelJob("urgent", 40, 0);
    urgent.request.setPriority(8);
    cluster.workers.forEach(worker -> worker.paused = true); // None confirms the cancellation.
    cluster.submitJob(urgent);
    for (int round = 0; round < 12; round++) {
      cluster.runFor(500);
      for (ModelWorker worker : cluster.workers) {
        reducers.forEach(
            reducer ->
                worker.sendMessage(
                    WorkerMessage.newBuilder()
                        .setFetchFailed(
                            FetchFailed.newBuilder()
                                .setReporter(reducer)
                                .setSourceWorkerId("worker-0"))));
      }
    }
    cluster.workers.forEach(worker -> worker.paused = false);

    assertThat(cluster.awaitCommit(job).attempts())
        .extracting(AttemptCounts::preempted, AttemptCounts::reruns)
        .containsExactly(4L, 0L);
  }

  @Test
  void aWorkerThatWakesAfterItsTimeoutDoesNotReplaceAWinner() {
    ModelJob mapOnly = new ModelJob("map-only", 60, 0);
    mapOnly.request.setBackupsEnabled(false);
    ModelWorker sleeper = cluster.workers.getFirst();
    cluster.scheduleAction(500, () -> sleeper.paused = true);
    cluster.scheduleAction(14_000, () -> sleeper.paused = false);
    cluster.runJob(mapOnly);

    assertThat(cluster.getTimeline(mapOnly))
        .filteredOn(attempt -> attempt.taskIndex() == 0)
        .extracting(AttemptView::state)
        .containsExactly(AttemptState.CANCELLED, AttemptState.SUCCEEDED);
  }

  @Test
  void aMapThatIsQueuedBehindAWaitingReducerStillRuns() {
    ModelCluster single = ModelCluster.withWorkers(1);
    ModelWorker worker = single.workers.getFirst();
    ModelJob small = new ModelJob("small", 2, 1);
    small.request.setBackupsEnabled(false);
    single.submitJob(small);
    single.runFor(100);
    AttemptId earlier = single.startedAttempts.getFirst().toBuilder().setEpoch(0).build();
    for (AttemptId.Builder queued :
        List.of(
            earlier.toBuilder().setKind(TaskKind.REDUCE), earlier.toBuilder().setTaskIndex(1))) {
      worker.deliverMessage(
          CoordinatorMessage.newBuilder()
              .setStartAttempt(StartAttempt.newBuilder().setAttempt(queued))
              .build());
    }
    single.runFor(100);
    worker.closeConnection(); // Its next registration lists all three attempts.

    assertThat(single.awaitCommit(small).attempts().preempted()).isZero();
  }

  @Test
  void aLongLocationListIsRelayedBetweenWorkers() {
    cluster.addWorkers(196, 1);
    ModelJob wide = new ModelJob("wide", 2_000, 200);
    wide.mapCpuMillis = 150;
    cluster.runJob(wide);

    assertThat(cluster.workers.stream().mapToInt(worker -> worker.directLocationCount).sum())
        .isLessThan(2_000 * 200 / 4);
  }
}
