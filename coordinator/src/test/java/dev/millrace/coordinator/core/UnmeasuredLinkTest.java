package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.model.DiskBoundCluster;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.JobStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A bad link that shows only as queued fetches or as late heartbeats. */
class UnmeasuredLinkTest {
  private final DiskBoundCluster model = new DiskBoundCluster(1);
  private final ModelCluster cluster = model.cluster;
  private final ModelWorker victim = cluster.workers.getFirst();

  @Test
  void reducersLeaveABackloggedSourceBeforeItIsFoundSlow() {
    victim.outboundSlowdown = 10;

    assertThat(timeRollup(model)).isLessThan(1.05 * timeRollup(new DiskBoundCluster(1)));
    assertThat(cluster.listAvoidances()).isEmpty();
  }

  @Test
  void aLinkThatIsSlowInBothDirectionsCostsTheRollupUnderATenth() {
    victim.linkSlowdown = 10;

    assertThat(timeRollup(model)).isLessThan(1.1 * timeRollup(new DiskBoundCluster(1)));
  }

  @Test
  void aSlowSenderThatAlsoReceivesSlowlyCostsTheRollupUnderATenth() {
    victim.outboundSlowdown = 10;
    victim.inboundSlowdown = 4;

    assertThat(timeRollup(model)).isLessThan(1.1 * timeRollup(new DiskBoundCluster(1)));
  }

  @Test
  void aWorkerIsAvoidedForFifteenSecondsAfterItsSecondSilence() {
    model.schedulePause(victim, 0, 1_000);
    model.schedulePause(victim, 5_000, 1_000);

    cluster.runFor(2_000);
    assertThat(listWorkersOfNewJob("first")).contains(victim.id);
    cluster.runFor(6_000);
    assertThat(listWorkersOfNewJob("second")).doesNotContain(victim.id);
    cluster.runFor(15_000);
    assertThat(listWorkersOfNewJob("third")).contains(victim.id);
  }

  private static double timeRollup(DiskBoundCluster model) {
    return (double) runRollup(model).summary().elapsedMillis();
  }

  /** Runs a rollup whose maps leave 1 MB each. */
  private static JobStatus runRollup(DiskBoundCluster model) {
    ModelJob job = model.createRollup("job", 1);
    job.replicasSucceed = true;
    job.segmentBytes = 24_000;
    return model.cluster.runJob(job);
  }

  private List<String> listWorkersOfNewJob(String id) {
    ModelJob job = new ModelJob(id, 80, 0);
    job.mapCpuMillis = 100;
    cluster.runJob(job);
    return cluster.getTimeline(job).stream().map(AttemptView::workerId).toList();
  }
}
