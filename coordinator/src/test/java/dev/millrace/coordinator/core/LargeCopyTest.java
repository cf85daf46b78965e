package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.protocol.message.TaskKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies of map outputs whose transfers are bound by bandwidth: 4 MB in 0.4 s. */
class LargeCopyTest {
  private static final int WORKER_COUNT = 40;

  private final ModelCluster cluster = ModelCluster.withWorkers(WORKER_COUNT);
  private final ModelWorker victim = cluster.workers.getFirst();
  private final ModelJob job = new ModelJob("job", 8 * WORKER_COUNT, WORKER_COUNT);

  LargeCopyTest() {
    cluster.linkBytesPerMilli = 10_000;
    job.copiesSucceed = true;
    job.mapCpuMillis = 3_000;
    job.segmentBytes = 100_000;
  }

  @Test
  void aLostWorkersShareOfTheShuffleIsSpreadOverSeveralMirrors() {
    cluster.scheduleAction(20_000, victim::killProcess);
    cluster.runJob(job);

    assertThat(
            cluster.getTimeline(job).stream()
                .filter(attempt -> attempt.state() == AttemptState.OUTPUT_LOST)
                .map(AttemptView::message))
        .as("each message names the mirror")
        .hasSize(6)
        .doesNotHaveDuplicates();
  }

  @Test
  void noTransferStartsWhileReducersFetch() {
    job.noise = 0.02;
    job.reduceCpuMillis = 10_000;
    cluster.submitJob(job);
    cluster.runFor(32_000);

    assertThat(cluster.workers.stream().mapToLong(ModelWorker::countCopies).sum())
        .as("all but the last wave, whose first map ends before any reducer starts")
        .isBetween(7L * WORKER_COUNT, 7L * WORKER_COUNT + 2);
  }

  @Test
  void aSlowLinkIsFoundAndItsOutputsAreReplacedBeforeTheShuffle() {
    cluster.scheduleAction(8_000, () -> victim.linkSlowdown = 30);
    cluster.runJob(job);

    List<AttemptView> timeline = cluster.getTimeline(job);
    long shuffleStartMillis =
        timeline.stream()
            .filter(attempt -> attempt.kind() == TaskKind.REDUCE)
            .mapToLong(AttemptView::startEpochMillis)
            .min()
            .orElseThrow();
    assertThat(timeline)
        .filteredOn(attempt -> attempt.reason() == AttemptReason.SLOW_SOURCE)
        .isNotEmpty()
        .allMatch(attempt -> attempt.startEpochMillis() <= shuffleStartMillis);
  }

  @Test
  void aSlowMirrorMakesNoSourceSuspect() {
    cluster.copyWriteRate = worker -> worker.equals(victim) ? 100 : Double.POSITIVE_INFINITY;
    assertNoSuspectSourceDuringMaps(victim.id);
  }

  @Test
  void aSlowdownOfAllLinksMakesNoSourceSuspect() {
    cluster.scheduleAction(8_000, () -> cluster.linkBytesPerMilli /= 5);

    assertNoSuspectSourceDuringMaps("none");
  }

  private void assertNoSuspectSourceDuringMaps(String slowMirrorId) {
    cluster.submitJob(job);
    cluster.runFor(23_000);
    assertThat(cluster.sendRequest(new Request.ListWorkers()))
        .filteredOn(worker -> worker.problem() != null)
        .allMatch(
            worker -> worker.id().equals(slowMirrorId) && worker.problem().contains("receives"));
  }
}
