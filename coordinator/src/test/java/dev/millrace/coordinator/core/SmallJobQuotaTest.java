package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.view.JobStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SmallJobQuotaTest {
  private final ModelCluster cluster = ModelCluster.withWorkers(24);
  private final ModelJob billing = new ModelJob("billing", 48, 1);

  @BeforeEach
  void startBilling() {
    billing.mapCpuMillis = 60_000;
    billing.request.setUser("finance").setPriority(8);
    cluster.submitJob(billing);
    cluster.runFor(500);
  }

  @Test
  void aSmallJobRunsBesideAHigherPriority() {
    JobStatus small = cluster.runJob(new ModelJob("small", 1, 1));

    assertThat(small.summary().elapsedMillis()).isLessThan(2_500);
    assertThat(small.attempts().preempted()).isZero();
    assertThat(cluster.getStatus(billing).attempts().preempted()).isEqualTo(1);
  }

  @Test
  void aFloodOfSmallJobsTakesATenthOfTheSlotsAndSharesItWithOtherUsers() {
    for (int index = 0; index < 50; index++) {
      cluster.submitJob(new ModelJob("flood-" + index, 1, 1));
    }
    ModelJob other = new ModelJob("other", 1, 1);
    other.request.setUser("bob");

    assertThat(cluster.runJob(other).summary().elapsedMillis()).isLessThan(4_000);
    assertThat(cluster.getStatus(billing).summary().maps().running()).isEqualTo(22);
    assertThat(cluster.getStatus(billing).attempts().preempted()).isEqualTo(2);
  }

  @Test
  void aSlowSmallJobReturnsItsSlot() {
    ModelJob slow = new ModelJob("slow", 1, 1);
    slow.mapCpuMillis = 100_000;
    cluster.submitJob(slow);
    cluster.runFor(9_000);
    assertThat(cluster.getStatus(billing).summary().maps().running()).isEqualTo(23);

    cluster.runFor(2_000);

    assertThat(cluster.getStatus(billing).summary().maps().running()).isEqualTo(24);
  }

  @Test
  void aTinyJobDoesNotQueueBehindLargerSmallJobs() {
    for (String user : List.of("alice", "bob", "carol")) {
      ModelJob medium = new ModelJob("medium-" + user, 10, 1);
      medium.splitBytes = 4 << 20;
      medium.request.setUser(user);
      cluster.submitJob(medium);
    }
    cluster.runFor(1_800); // The running maps end 0.3 s later.
    ModelJob tiny = new ModelJob("tiny", 1, 1);
    tiny.splitBytes = 2 << 20;

    assertThat(cluster.runJob(tiny).summary().elapsedMillis()).isLessThan(2_500);
  }
}
