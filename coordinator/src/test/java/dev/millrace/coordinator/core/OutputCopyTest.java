package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.WorkerView;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies of map outputs on a second worker. */
class OutputCopyTest {
  private final ModelCluster cluster = new ModelCluster(CoreConfig.DEFAULT, 1);
  private final ModelJob job = new ModelJob("job", 100, 20);
  private final List<ModelWorker> firstHost = cluster.addHost(4);

  OutputCopyTest() {
    for (int index = 1; index < 5; index++) {
      cluster.addHost(4);
    }
    job.copiesSucceed = true;
  }

  @Test
  void noFinishedMapRerunsWhenThreeHostsAreLostInTurn() {
    cluster.submitJob(job);
    cluster.runFor(3_300);
    for (int first = 0; first < 12; first += 4) {
      cluster.workers.subList(first, first + 4).forEach(ModelWorker::killProcess);
      cluster.runFor(1_000);
    }
    cluster.awaitCommit(job);

    assertThat(listRepeatedMaps()).isEmpty();
  }

  @Test
  void mapsRerunWhenBothCopiesAreLost() {
    cluster.scheduleAction(
        3_500, () -> cluster.workers.subList(0, 16).forEach(ModelWorker::killProcess));
    cluster.runJob(job);

    assertThat(listRepeatedMaps()).isNotEmpty();
  }

  @Test
  void reducersSwitchToTheCopiesOfAnUnreachableHost() {
    cluster.scheduleAction(
        4_500, () -> cluster.isFetchBlocked = (_, source) -> firstHost.contains(source));
    cluster.runJob(job);

    assertThat(listRepeatedMaps()).as("the host's last wave, which has no copies").hasSize(4);
  }

  @Test
  void aSwitchToSeveralCopiesCostsEachReducerOneMessage() {
    ModelWorker reducerWorker = cluster.workers.getLast();
    cluster.submitJob(job);
    cluster.runFor(4_900);
    cluster.isFetchBlocked =
        (reducer, source) -> reducer.equals(reducerWorker) && source.equals(firstHost.getLast());
    cluster.runFor(700);
    int previousDeltaCount = reducerWorker.locationDeltaCount;
    firstHost.getFirst().killProcess();
    cluster.runFor(100);

    assertThat(reducerWorker.locationDeltaCount).isEqualTo(previousDeltaCount + 1);
  }

  @Test
  void copiesAreKnownAgainAfterAFailover() {
    cluster.scheduleAction(3_200, cluster::restartCoordinator);
    cluster.scheduleAction(3_900, () -> firstHost.forEach(ModelWorker::killProcess));
    cluster.submitJob(job);
    cluster.runFor(4_000);
    cluster.awaitCommit(job);

    assertThat(listRepeatedMaps()).isEmpty();
  }

  @Test
  void copiesThatWereLostWithTheLeaderAreReplaced() {
    job.mapCpuMillis = 3_000;
    cluster.submitJob(job);
    cluster.runFor(6_500);
    firstHost.forEach(ModelWorker::killProcess);
    cluster.restartCoordinator();
    cluster.runFor(4_500);
    cluster.workers.subList(4, 8).forEach(ModelWorker::killProcess);

    cluster.awaitCommit(job);
    assertThat(listRepeatedMaps()).isEmpty();
  }

  @Test
  void originalsAreServedAfterAFailoverEvenIfTheirCopiesRegisterFirst() {
    cluster.submitJob(job);
    cluster.runFor(3_500);
    cluster.restartCoordinator();
    cluster.runFor(100);

    assertThat(cluster.sendRequest(new Request.ListWorkers()))
        .extracting(WorkerView::mapOutputs)
        .containsOnly(3);
  }

  @Test
  void aNondeterministicMapKeepsItsVersionWhenItsWorkerIsLost() {
    job.deterministic = false;
    cluster.scheduleAction(5_600, firstHost.getFirst()::killProcess);

    assertThat(cluster.runJob(job).attempts().started()).isEqualTo(121);
  }

  @Test
  void eachCheapOutputIsCopiedOnceAndDeletedWithItsJob() {
    assertThat(countCopiesAfterMaps()).isEqualTo(100);

    cluster.awaitCommit(job);
    cluster.runFor(100);
    assertThat(cluster.workers).noneMatch(ModelWorker::hasJobState);
  }

  @Test
  void outputsOfAFastFirstWaveAreCopiedOnceMapsTakeLonger() {
    job.mapCpuMillis = 50;
    cluster.scheduleAction(60, () -> job.mapCpuMillis = 1_250);

    assertThat(countCopiesAfterMaps()).isEqualTo(100);
  }

  @Test
  void largeOutputsAreNotCopied() {
    job.segmentBytes = 1 << 20;

    assertThat(countCopiesAfterMaps()).isZero();
  }

  @Test
  void nothingIsCopiedWithoutBackups() {
    job.request.setBackupsEnabled(false);

    assertThat(countCopiesAfterMaps()).isZero();
  }

  private long countCopiesAfterMaps() {
    cluster.submitJob(job);
    cluster.runFor(5_600);
    return cluster.workers.stream().mapToLong(ModelWorker::countCopies).sum();
  }

  private List<AttemptView> listRepeatedMaps() {
    return cluster.getTimeline(job).stream()
        .filter(
            attempt ->
                attempt.reason() == AttemptReason.RERUN
                    || attempt.reason() == AttemptReason.SLOW_SOURCE)
        .toList();
  }
}
