package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.WorkerView;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.testsupport.ExpectedFailure;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Policies for workers that share a machine with each other, or with storage. */
class HostTest {
  private final ModelCluster cluster = new ModelCluster(CoreConfig.DEFAULT, 1);
  private final ModelJob job = new ModelJob("job", 100, 20);

  @Test
  void everyWorkerOfAHostIsUsed() {
    List<ModelWorker> workers = cluster.addHost(20);
    cluster.runJob(job);

    assertThat(listUsedWorkers()).isEqualTo(workers);
  }

  @ParameterizedTest
  @EnumSource(names = {"PATH_NOT_SHARED", "WORKER_FAULT", "STORAGE_UNAVAILABLE"})
  void aJobFinishesIfOnlyTheLastWorkerCanRunIt(FailureCause cause) {
    String lastId = cluster.addHost(20).getLast().id;
    ModelJob small = new ModelJob("small", 4, 1);
    small.outcomeEditor =
        (workerId, ended) -> {
          if (!workerId.equals(lastId)) {
            ended.setFailure(AttemptFailure.newBuilder().setCause(cause));
          }
        };

    cluster.runJob(small);
    assertThat(cluster.getTimeline(small))
        .filteredOn(attempt -> attempt.state() == AttemptState.SUCCEEDED)
        .extracting(AttemptView::workerId)
        .containsOnly(lastId);
  }

  @Test
  void aWorkerThatAloneCannotReachStorageIsSuspect() {
    cluster.addWorkers(10, 1);
    job.outcomeEditor =
        (workerId, ended) -> {
          if (workerId.equals("worker-0")) {
            ended.setFailure(
                AttemptFailure.newBuilder().setCause(FailureCause.STORAGE_UNAVAILABLE));
          }
        };
    cluster.runJob(job);

    assertThat(cluster.sendRequest(new Request.ListWorkers()))
        .filteredOn(worker -> worker.state() == WorkerView.State.SUSPECT)
        .extracting(WorkerView::id)
        .containsExactly("worker-0");
  }

  @Test
  void diskFaultsOnEveryHostLeaveItsOtherWorkersInUse() {
    for (int index = 0; index < 5; index++) {
      cluster.addHost(30);
    }
    ModelJob large = new ModelJob("large", 600, 1);
    large.noise = 0.1;
    large.outcomeEditor =
        (workerId, ended) -> {
          if (cluster.workers.indexOf(cluster.getWorker(workerId)) % 30 < 18) {
            ended.setFailure(AttemptFailure.newBuilder().setCause(FailureCause.WORKER_FAULT));
          }
        };
    cluster.runJob(large);

    assertThat(cluster.sendRequest(new Request.ListWorkers()))
        .filteredOn(worker -> worker.state() == WorkerView.State.SUSPECT)
        .hasSize(5 * 18)
        .allMatch(worker -> worker.succeededAttempts() == 0);
  }

  @Test
  void aWorkerThatRestartsNearTheEndOfAJobGetsNoneOfItsTasks() {
    cluster.addWorkers(20, 1);
    job.noise = 0.1;
    job.mapCpuMillis = 600;
    job.reduceCpuMillis = 300;
    ModelWorker victim = cluster.workers.getFirst();
    victim.killProcess();
    cluster.scheduleAction(2_000, () -> victim.restartProcess(false));
    cluster.runJob(job);
    assertThat(victim.receivedStarts).isEmpty();

    cluster.runJob(new ModelJob("later", 20, 1));
    assertThat(victim.receivedStarts).isNotEmpty();
  }

  @Test
  void aRestartedWorkerHelpsWithALongStage() {
    cluster.addWorkers(20, 1);
    ModelJob large = new ModelJob("large", 200, 0);
    large.noise = 0.1;
    ModelWorker victim = cluster.workers.getFirst();
    victim.killProcess();
    cluster.scheduleAction(3_500, () -> victim.restartProcess(false));
    cluster.runJob(large);

    assertThat(victim.receivedStarts).isNotEmpty();
  }

  @Test
  void allOutputsOfAHostWithASlowLinkRerunTogether() {
    for (int index = 0; index < 5; index++) {
      cluster.addHost(4);
    }
    job.segmentBytes = 1 << 20;
    cluster.scheduleAction(
        5_150, () -> cluster.workers.subList(0, 4).forEach(worker -> worker.linkSlowdown = 100));
    cluster.runJob(job);

    assertThat(
            cluster.getTimeline(job).stream()
                .filter(attempt -> attempt.reason() == AttemptReason.SLOW_SOURCE)
                .map(AttemptView::taskIndex)
                .distinct())
        .hasSize(20);
  }

  @Test
  void outputReplicasAreSpreadEvenlyAndAvoidASilentHost() {
    cluster.addWorkers(20, 1);
    job.blockHosts = index -> List.of("host-" + index % 20, "host-" + (index + 1) % 20);
    cluster.runJob(job);
    assertThat(
            listReduceStarts().stream()
                .flatMap(start -> start.getReplicaHostsList().stream())
                .collect(Collectors.groupingBy(host -> host, Collectors.counting())))
        .hasSize(20)
        .allSatisfy((_, count) -> assertThat(count).isEqualTo(3));

    cluster.workers.forEach(worker -> worker.receivedStarts.clear());
    cluster.workers.getFirst().paused = true;
    ModelJob later = new ModelJob("later", 100, 10);
    later.blockHosts = job.blockHosts;
    cluster.runJob(later);
    assertThat(listReduceStarts())
        .isNotEmpty()
        .allSatisfy(
            start ->
                assertThat(List.copyOf(start.getReplicaHostsList()))
                    .hasSize(3)
                    .doesNotHaveDuplicates()
                    .doesNotContain("host-0"));
  }

  @Test
  void outputIsNotConfinedToTheHostsOfASmallInput() {
    cluster.addWorkers(20, 1);
    job.blockHosts = _ -> List.of("host-0", "host-1", "host-2");
    cluster.runJob(job);
    assertThat(listReduceStarts())
        .isNotEmpty()
        .allSatisfy(start -> assertThat(start.getReplicaHostsCount()).isZero());
  }

  @Test
  void aBackupWritesToOtherHostsInTwoRacks() {
    cluster.addWorkers(20, 1);
    ModelJob single = new ModelJob("single", 20, 1);
    single.blockHosts = index -> List.of("host-" + index);
    single.hostRacks = host -> host.endsWith("7") ? "small" : "large";
    single.reduceCpuMillis = 5_000;
    cluster.submitJob(single);
    cluster.runFor(2_500);
    cluster.getWorker(cluster.getTimeline(single).getLast().workerId()).freezeExecutor();
    cluster.awaitCommit(single);

    assertThat(listReduceStarts())
        .hasSize(2)
        .allMatch(
            start ->
                start.getReplicaHostsList().stream().map(single.hostRacks).distinct().count() == 2);
    assertThat(listReduceStarts().stream().flatMap(start -> start.getReplicaHostsList().stream()))
        .hasSize(6)
        .doesNotHaveDuplicates();
  }

  @Test
  void aRerunAvoidsTheReplicaOnALostHost() {
    cluster.addWorkers(20, 1);
    job.blockHosts = index -> List.of("host-" + index % 20, "host-" + (index + 1) % 20);
    cluster.submitJob(job);
    cluster.runFor(3_500);
    cluster.workers.getFirst().killProcess();
    cluster.runFor(20);
    cluster.workers.forEach(worker -> worker.receivedStarts.clear());
    cluster.awaitCommit(job);

    assertThat(
            cluster.workers.stream()
                .flatMap(worker -> worker.receivedStarts.stream())
                .filter(
                    start ->
                        start.getAttempt().getKind() == TaskKind.MAP
                            && start.getAttempt().getTaskIndex() % 20 == 0))
        .isNotEmpty()
        .allMatch(start -> start.getAvoidedHostsList().contains("host-0"));
  }

  @Test
  void aMapWhoseLastReplicaIsBehindTheSlowLinkIsNotRerun() {
    cluster.addWorkers(21, 1);
    cluster.workers.getLast().killProcess();
    job.blockHosts = index -> List.of("host-" + index % 20, "host-20");
    job.segmentBytes = 100 << 10;
    cluster.workers.getFirst().linkSlowdown = 100;
    cluster.runJob(job);

    assertThat(cluster.getTimeline(job))
        .noneMatch(attempt -> attempt.reason() == AttemptReason.SLOW_SOURCE);
  }

  @Test
  void theBackupOfASlowRemoteReadRunsBesideItsSplit() {
    cluster.addWorkers(10, 1);
    ModelJob skewed = new ModelJob("skewed", 10, 10);
    skewed.splitBytes = 20 << 20;
    skewed.blockHosts = index -> List.of("host-" + Math.max(1, index));
    cluster.workers.getFirst().inboundSlowdown = 100;

    assertThat(cluster.runJob(skewed).summary().elapsedMillis()).isLessThan(6_000);
    assertThat(cluster.getTimeline(skewed))
        .filteredOn(attempt -> attempt.reason() == AttemptReason.BACKUP)
        .extracting(AttemptView::workerId)
        .containsExactly("worker-1");
  }

  @Test
  void mapsThatHaveLostAReplicaRunFirst() {
    cluster.addWorkers(3, 1);
    ModelJob large = new ModelJob("large", 200, 1);
    large.blockHosts = index -> List.of("host-1", index % 10 == 0 ? "host-0" : "host-2");
    cluster.submitJob(large);
    cluster.runFor(1_500);
    cluster.workers.getFirst().killProcess();
    cluster.runFor(21_000);

    assertThat(
            cluster.startedAttempts.stream()
                .map(AttemptId::getTaskIndex)
                .filter(index -> index % 10 == 0)
                .distinct())
        .hasSize(20);
  }

  @ParameterizedTest
  @CsvSource({"3000, 0", "8000, 1"})
  void fetchesShowASlowReceiverOnlyIfThatLasts(int slowMillis, int expectedAvoidanceCount) {
    cluster.addWorkers(20, 2);
    ModelJob shuffle = new ModelJob("job", 100, 40);
    shuffle.segmentBytes = 4 << 20;
    shuffle.request.setBackupsEnabled(false);
    cluster.submitJob(shuffle);
    cluster.runUntil(() -> cluster.getStatus(shuffle).summary().maps().finished() == 100);

    cluster.workers.getFirst().inboundSlowdown = 100;
    cluster.runFor(slowMillis);

    assertThat(cluster.listAvoidances()).hasSize(expectedAvoidanceCount);
  }

  @Test
  void aMapWhoseOnlyReplicaIsBehindASlowLinkRunsOnThatHost() {
    cluster.addWorkers(20, 2);
    ModelWorker slowWorker = cluster.workers.getFirst();
    slowWorker.linkSlowdown = 100;
    job.segmentBytes = 1 << 20;
    job.reduceCpuMillis = 30_000;
    cluster.submitJob(job);
    cluster.runFor(15_000);
    assertThat(cluster.sendRequest(new Request.GetMetrics()).suspectWorkers()).isOne();

    ModelJob later = new ModelJob("later", 20, 0);
    later.blockHosts = index -> List.of("host-" + (19 - index));
    cluster.runJob(later);
    assertThat(cluster.getTimeline(later))
        .filteredOn(attempt -> attempt.taskIndex() == 19)
        .extracting(AttemptView::workerId)
        .containsExactly(slowWorker.id);
  }

  @Test
  @ExpectedFailure(bug = "placement-ignores-recent-faults", message = "Expecting all elements")
  void aRestartedWorkerHelpsWithALongStageButNotWithItsLastWave() {
    cluster.addWorkers(20, 1);
    ModelJob large = new ModelJob("large", 200, 0);
    large.noise = 0.1;
    ModelWorker victim = cluster.workers.getFirst();
    victim.killProcess();
    cluster.scheduleAction(3_500, () -> victim.restartProcess(false));
    cluster.runJob(large);

    assertThat(victim.receivedStarts)
        .isNotEmpty()
        .allMatch(start -> start.getAttempt().getTaskIndex() <= 180);
  }

  private List<ModelWorker> listUsedWorkers() {
    return cluster.workers.stream().filter(worker -> !worker.receivedStarts.isEmpty()).toList();
  }

  private List<StartAttempt> listReduceStarts() {
    return cluster.workers.stream()
        .flatMap(worker -> worker.receivedStarts.stream())
        .filter(start -> start.getAttempt().getKind() == TaskKind.REDUCE)
        .toList();
  }
}
