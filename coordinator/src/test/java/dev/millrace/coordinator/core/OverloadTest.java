package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.view.AttemptCounts;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A cluster that is healthy but so overloaded that each part of it looks faulty at times. */
class OverloadTest {
  private static final int WORKER_COUNT = 60;

  private final ModelCluster cluster = ModelCluster.withWorkers(WORKER_COUNT);
  private final ModelJob job = new ModelJob("job", 10 * WORKER_COUNT, WORKER_COUNT);

  @Test
  void fetchTimeoutsEverywhereSetOffNoStorm() {
    // Every source stalls in a random third of all four-second periods.
    cluster.isFetchBlocked =
        (_, source) ->
            new SplittableRandom(cluster.getNowMillis() / 4_000 * 7_919 + source.id.hashCode())
                    .nextInt(3)
                == 0;
    job.segmentBytes = 3 << 20;
    AttemptCounts attempts = cluster.runJob(job).attempts();

    assertThat(attempts.started()).as("%s", attempts).isLessThan(660 * 13 / 10);
  }

  @Test
  void aSourceThatDelaysOnlyAFewReducersKeepsItsOutputs() {
    long outageEndMillis = cluster.getNowMillis() + 15_000;
    job.segmentBytes = 1 << 20;
    cluster.isFetchBlocked =
        (reducer, source) ->
            source.equals(cluster.workers.getFirst())
                && cluster.workers.indexOf(reducer) >= WORKER_COUNT - 2
                && cluster.getNowMillis() < outageEndMillis;

    assertThat(cluster.runJob(job).attempts().started()).isEqualTo(660);
  }

  @Test
  void lateHeartbeatsEverywhereSetOffNoStorm() {
    SplittableRandom random = new SplittableRandom(1);
    for (ModelWorker worker : cluster.workers) {
      long startMillis = random.nextLong(25_000);
      cluster.scheduleAction(startMillis, () -> worker.paused = true);
      cluster.scheduleAction(
          startMillis + (random.nextInt(10) == 0 ? 12_000 : 2_000), () -> worker.paused = false);
    }
    job.segmentBytes = 2 << 20;
    AttemptCounts attempts = cluster.runJob(job).attempts();

    assertThat(attempts.started()).as("%s", attempts).isLessThan(660 * 13 / 10);
    assertThat(cluster.sendRequest(new Request.GetMetrics()).lostWorkers()).isZero();
  }

  @Test
  void aWorkerThatDiesSilentlyDuringOverloadIsBackedUpBeforeItsTimeout() {
    SplittableRandom random = new SplittableRandom(1);
    for (ModelWorker worker : cluster.workers.subList(1, cluster.workers.size())) {
      long startMillis = random.nextLong(25_000);
      cluster.scheduleAction(startMillis, () -> worker.paused = true);
      cluster.scheduleAction(startMillis + 2_000, () -> worker.paused = false);
    }
    cluster.scheduleAction(15_000, () -> cluster.workers.getFirst().paused = true);

    // The timeout is 30 s during overload.
    assertThat(cluster.runJob(job).summary().elapsedMillis()).isLessThan(45_000);
  }

  @Test
  void allWorkersAreUsedAgainAfterAShuffleOutage() {
    ModelCluster small = ModelCluster.withWorkers(12);
    long outageEndMillis = small.getNowMillis() + 90_000;
    small.isFetchBlocked =
        (reducer, source) -> !reducer.equals(source) && small.getNowMillis() < outageEndMillis;

    assertThat(small.runJob(new ModelJob("job", 240, 4)).summary().elapsedMillis())
        .isLessThan(140_000);
  }
}
