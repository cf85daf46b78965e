package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.protocol.message.VerifyMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunningCountTest {
  /** Short maps are queued at their workers, and a verified map has two attempts at once. */
  @ParameterizedTest
  @CsvSource({"400, 4", "1, 1"})
  void exceedsNeitherTheSlotsNorTheTasks(int mapCount, int expectedPeakCount) {
    ModelCluster cluster = ModelCluster.withWorkers(4);
    ModelJob job = new ModelJob("job", mapCount, 1);
    job.mapCpuMillis = 40;
    job.splitBytes = 1_000;
    job.request.setVerify(VerifyMode.VERIFY_SAMPLE);

    int peakCount = 0;
    JobSummary summary = cluster.submitJob(job).summary();
    while (!summary.state().isTerminal()) {
      peakCount = Math.max(peakCount, summary.maps().running());
      cluster.runFor(10);
      summary = cluster.getStatus(job).summary();
    }

    assertThat(peakCount).isEqualTo(expectedPeakCount);
  }
}
