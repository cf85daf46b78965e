package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.model.DiskBoundCluster;
import dev.millrace.coordinator.core.model.ModelBacklog;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.protocol.message.AttemptPhase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many jobs over the same logs, with page caches that hold a quarter of them. */
class SharedScanTest {
  @ParameterizedTest
  @CsvSource({"1, 5, 2.0", "3, 1, 4.0"})
  void twentyFourRollupsReadTheLogsAboutOnceForEachPriority(
      int priorityCount, int userCount, double maxScanCount) {
    ModelBacklog backlog = new ModelBacklog(7, 24, priorityCount, userCount);
    double slotMillis =
        backlog.jobs.stream()
            .mapToDouble(job -> job.mapCount * (job.mapCpuMillis + job.mapDiskMillis))
            .sum();

    assertThat((double) backlog.awaitCommits()).isLessThan(1.2 * slotMillis / 80);
    assertThat(backlog.countScans()).isLessThan(maxScanCount);
  }

  @Test
  void theTopPriorityStartsAtOnceAndUsesWhatTheOthersHaveCached() {
    ModelBacklog backlog = new ModelBacklog(8, 24, 3, 1);
    ModelCluster cluster = backlog.model.cluster;
    DiskBoundCluster idle = new DiskBoundCluster(8);
    long aloneMillis = idle.cluster.runJob(idle.createRollup("alone", 1)).summary().elapsedMillis();
    cluster.runFor(35_000);
    ModelJob billing = backlog.createRollup("billing", 8);
    cluster.submitJob(billing);
    cluster.runFor(300);

    assertThat(cluster.getTimeline(billing))
        .filteredOn(attempt -> attempt.phase() == AttemptPhase.MAPPING)
        .hasSize(80);
    assertThat(cluster.awaitCommit(billing).summary().elapsedMillis()).isLessThan(aloneMillis);
  }

  @Test
  void aMuchSlowerJobDoesNotSetThePaceOfItsPeer() {
    ModelBacklog backlog = new ModelBacklog(9, 1, 1, 1);
    backlog.jobs.getFirst().mapCpuMillis = 10_000;
    backlog.model.cluster.runFor(35_000);

    // With a third of the slots it needs 31 s. The slow job needs 212 s with all of them.
    assertThat(
            backlog.model.cluster.runJob(backlog.createRollup("fast", 0)).summary().elapsedMillis())
        .isLessThan(60_000);
  }
}
