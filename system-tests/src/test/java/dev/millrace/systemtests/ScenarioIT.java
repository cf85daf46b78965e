package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.systemtests.cluster.ClusterSpec;
import dev.millrace.systemtests.cluster.Link;
import dev.millrace.systemtests.cluster.NodeProcess;
import dev.millrace.systemtests.cluster.WorkerNode;
import dev.millrace.systemtests.probe.Execution;
import dev.millrace.systemtests.probe.Execution.Point;
import dev.millrace.systemtests.support.FileTrees;
import dev.millrace.systemtests.support.Gates.Gate;
import dev.millrace.systemtests.support.Polling;
import dev.millrace.systemtests.workload.JobKind;
import dev.millrace.systemtests.workload.JobRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The three scenarios of docs/guarantees.md, and P4, each driven step by step. */
class ScenarioIT extends OwnClusterTestBase {
  private static final int FINISHED_MAP_COUNT = 40;

  /** Several whole segments and a part of the next, but far fewer than 40 segments. */
  private static final int MID_FETCH_BYTES = 60_000;

  @ParameterizedTest
  @EnumSource(names = {"LIST_VALUES", "STAMP_ATTEMPT"})
  void s1WorkerDiesWithFortyFinishedMapsWhileReducersAreMidFetch(JobKind kind) throws IOException {
    startCluster(ClusterSpec.ofWorkers(6, 1));
    WorkerNode target = cluster.getWorkers().getFirst();
    Gate<Link.Transfer> midFetch =
        cluster
            .getTransferGates()
            .holdFirst(
                3,
                transfer ->
                    transfer.workerId().equals(target.getId())
                        && transfer.deliveredBytes() > MID_FETCH_BYTES);
    JobRun run = finishFortyMapsOn(target, kind);
    midFetch.awaitArrivals(3);
    waitUntilJob(
        run,
        "three reducers have committed the old attempts",
        job -> job.reduces().finished() == 3);
    List<AttemptView> fetchingReducers =
        listAttempts(run, TaskKind.REDUCE).stream()
            .filter(
                attempt ->
                    attempt.state() == AttemptState.RUNNING
                        && !attempt.workerId().equals(target.getId()))
            .toList();
    assertThat(fetchingReducers).hasSizeGreaterThan(1);
    // The reruns would otherwise displace these reducers, which would then fetch everything again.
    fetchingReducers.forEach(
        reducer -> client.runCommand("drain", reducer.workerId()).requireSuccess());

    target.destroy();
    midFetch.open();

    run.awaitEnd().requireSuccess();
    assertThat(listAttempts(run, TaskKind.MAP))
        .filteredOn(attempt -> attempt.reason() == AttemptReason.RERUN)
        .hasSize(FINISHED_MAP_COUNT);
    boolean reduceRevoked =
        listAttempts(run, TaskKind.REDUCE).stream()
            .anyMatch(attempt -> attempt.state() == AttemptState.OUTPUT_LOST);
    assertThat(reduceRevoked).isEqualTo(kind == JobKind.STAMP_ATTEMPT);
    if (kind == JobKind.LIST_VALUES) {
      for (AttemptView reducer : fetchingReducers) {
        assertThat(listAttempts(run, TaskKind.REDUCE))
            .filteredOn(
                attempt ->
                    attempt.taskIndex() == reducer.taskIndex()
                        && attempt.number() == reducer.number())
            .extracting(AttemptView::state)
            .containsExactly(AttemptState.SUCCEEDED);
      }
    }
    assertPromisesHold();
  }

  @ParameterizedTest
  @EnumSource(names = {"LIST_VALUES", "SUM"})
  void s1WorkerDiesAfterSomeReducersHaveFetchedItsMergedOutputs(JobKind kind) throws IOException {
    startCluster(ClusterSpec.ofWorkers(2, 2));
    WorkerNode target = cluster.getWorkers().getFirst();
    Gate<Execution> laterReducers =
        workload
            .getTaskGates()
            .holdAll(task -> task.isAt(Point.REDUCE_START) && task.taskIndex() >= 20);
    JobRun run = startJob(kind, 300, 520);
    laterReducers.awaitArrivals(2);
    Polling.waitUntil(
        "the worker has a merged file, whose number is above those of attempts",
        () ->
            target.listJobFiles().stream()
                .anyMatch(file -> file.getFileName().toString().matches(".*-a\\d{10}\\.out")));

    target.destroy();
    laterReducers.open();

    run.awaitEnd().requireSuccess();
    assertPromisesHold();
  }

  /**
   * One wave fetches all partitions, while the worker's last merge and replicas may be unfinished.
   */
  @ParameterizedTest
  @EnumSource(names = {"LIST_VALUES", "SUM"})
  void s1WorkerDiesWhileItsMergeRacesTheFetches(JobKind kind) throws IOException {
    startCluster(ClusterSpec.ofWorkers(2, 2));
    Gate<Execution> laterReducers =
        workload
            .getTaskGates()
            .holdAll(task -> task.isAt(Point.REDUCE_START) && task.taskIndex() >= 20);
    JobRun run = startJob(kind, 300, 128);
    laterReducers.awaitArrivals(2);

    cluster.getWorkers().getFirst().destroy();
    laterReducers.open();

    run.awaitEnd().requireSuccess();
    assertPromisesHold();
  }

  @Test
  void s1FortyMapsBehindABlockedShufflePortAreRerun() throws IOException {
    startCluster(ClusterSpec.ofSlots(List.of(1, 2, 2, 2)));
    WorkerNode target = cluster.getWorkers().getFirst();
    target.getShuffleLink().blockDirection(Link.Direction.TO_CLIENT);
    // The target can read its own map output, so its reducer must not do all the work.
    Gate<Execution> victimReducer =
        workload
            .getTaskGates()
            .holdAll(task -> task.isAt(Point.REDUCE_START) && runsOn(target, task));
    JobRun run = finishFortyMapsOn(target, JobKind.LIST_VALUES);

    Polling.waitUntil(
        "the maps are rerun",
        () -> client.getStatus(run.getId()).attempts().reruns() >= FINISHED_MAP_COUNT);
    assertThat(client.getMetrics().liveWorkers()).isEqualTo(cluster.getWorkers().size());
    victimReducer.open();
    assertPromisesHold();
  }

  @Test
  void s2BackupsOvertakeFiveReducersThatAreFarBehind() throws IOException {
    startCluster(ClusterSpec.ofWorkers(8, 1));
    Gate<Execution> stragglers =
        workload
            .getTaskGates()
            .holdFirst(5, task -> task.isAt(Point.REDUCE_START) && task.number() == 0);

    JobRun run = startJob(JobKind.LIST_VALUES, 20, 40);
    run.awaitEnd().requireSuccess();

    assertThat(stragglers.getArrivals()).hasSize(5);
    assertThat(listAttempts(run, TaskKind.REDUCE))
        .filteredOn(
            attempt ->
                attempt.reason() == AttemptReason.BACKUP
                    && attempt.state() == AttemptState.SUCCEEDED)
        .extracting(AttemptView::taskIndex)
        .containsAll(stragglers.getArrivals().stream().map(Execution::taskIndex).toList());
    stragglers.open();
    assertPromisesHold();
  }

  @Test
  void s2MapsBehindASlowLinkComeFromStorageOrAreRecomputed() throws IOException {
    startCluster(ClusterSpec.ofWorkers(5, 2));
    cluster.getWorkers().getFirst().getShuffleLink().setBytesPerSecond(10_000);

    JobRun run = startJob(JobKind.LIST_VALUES, 100, 5);
    run.awaitEnd().requireSuccess();

    if (client.getStatus(run.getId()).attempts().reruns() == 0) {
      Polling.waitUntil(
          "a worker has logged that it served replicas from storage",
          () -> cluster.getWorkers().stream().anyMatch(ScenarioIT::hasServedFromStorage));
    }
    assertPromisesHold();
  }

  @ParameterizedTest
  @EnumSource(names = {"MAP", "REDUCE"})
  void s3TwoAttemptsFinishAndExactlyOneCounts(TaskKind kind) throws IOException {
    startCluster(ClusterSpec.ofWorkers(3, 2));
    int reducerCount = 4;
    Point end = kind == TaskKind.MAP ? Point.MAP_END : Point.REDUCE_END;
    Gate<Execution> bothAttempts =
        workload.getTaskGates().holdAll(task -> task.isAt(end) && task.taskIndex() == 0);
    JobRun run = startJob(JobKind.LIST_VALUES, 20, reducerCount);
    bothAttempts.awaitArrivals(2);

    // While it is paused, the coordinator cannot cancel the attempt that finishes second.
    NodeProcess leader = cluster.awaitLeader();
    leader.pause();
    bothAttempts.open();
    Polling.waitUntil(
        "both attempts have written their output",
        () ->
            FileTrees.listFiles(directory).stream()
                    .filter(
                        file ->
                            file.getFileName()
                                    .toString()
                                    .startsWith(kind.name().toLowerCase(Locale.ROOT) + "-0-")
                                && file.toFile().length() > 0)
                    .count()
                >= 2);
    leader.resume();

    run.awaitEnd().requireSuccess();
    assertThat(listAttempts(run, kind))
        .filteredOn(
            attempt -> attempt.taskIndex() == 0 && attempt.state() == AttemptState.SUCCEEDED)
        .hasSize(1);
    assertPromisesHold();
  }

  @ParameterizedTest(name = "hdfs: {0}")
  @ValueSource(booleans = {false, true})
  void p4CommittedReducesSurviveTheLossOfEveryNode(boolean hdfs) throws IOException {
    startCluster(ClusterSpec.ofWorkers(2, 3).withHdfs(hdfs));
    Gate<Execution> laterPartitions =
        workload
            .getTaskGates()
            .holdAll(task -> task.isAt(Point.REDUCE_START) && task.taskIndex() >= 3);
    JobRun run = startJob(JobKind.LIST_VALUES, 20, 6, "--backups", "off", "--verify", "off");
    waitUntilJob(run, "three reduces are committed", job -> job.reduces().finished() == 3);
    laterPartitions.awaitArrivals(3);
    run.recordStatus();

    cluster.awaitLeader().kill();
    cluster.destroyWorkers();
    laterPartitions.open();
    cluster.startStoppedNodes();

    run.awaitEnd().requireSuccess();
    assertThat(listExecutions(Point.REDUCE_START))
        .extracting(Execution::taskIndex)
        .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 3, 4, 5);
    assertPromisesHold();
  }

  /** Starts a job of which {@code target}, which has one slot, finishes exactly 40 maps. */
  private JobRun finishFortyMapsOn(WorkerNode target, JobKind kind) throws IOException {
    for (WorkerNode other :
        cluster.getWorkers().stream().filter(worker -> !worker.equals(target)).toList()) {
      other.kill();
    }
    // The sampled map runs twice. The nondeterministic kind runs with --verify off.
    int attemptCount = FINISHED_MAP_COUNT + (kind == JobKind.STAMP_ATTEMPT ? 0 : 1);
    AtomicInteger endedMapCount = new AtomicInteger();
    Gate<Execution> fortiethMap =
        workload
            .getTaskGates()
            .holdFirst(
                1,
                task ->
                    task.isAt(Point.MAP_END) && endedMapCount.incrementAndGet() == attemptCount);
    JobRun run = startJob(kind, FINISHED_MAP_COUNT, 6, "--backups", "off");
    fortiethMap.awaitFirstArrival();
    cluster.startStoppedNodes();
    fortiethMap.open();
    Polling.waitUntil(
        "the fortieth map has finished",
        () ->
            listAttempts(run, TaskKind.MAP).stream()
                    .filter(
                        attempt ->
                            attempt.workerId().equals(target.getId())
                                && attempt.state() != AttemptState.RUNNING)
                    .count()
                >= attemptCount);
    return run;
  }

  private boolean runsOn(WorkerNode worker, Execution task) {
    return cluster.findWorkerOfExecutor(task.pid()).equals(Optional.of(worker));
  }

  private static boolean hasServedFromStorage(WorkerNode worker) {
    try (Stream<String> lines = Files.lines(worker.getProcess().getLogFile())) {
      return lines.anyMatch(line -> line.matches(".*, [1-9]\\d* of them from storage.*"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
