package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.model.DiskBoundCluster;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.view.DeadlineState;
import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndEstimateTest {
  private final ModelCluster cluster = ModelCluster.withWorkers(12);

  @ParameterizedTest
  @ValueSource(strings = {"slow warm-up", "cheap reducers", "short maps", "skewed partition"})
  void everyEstimateOfARepeatedJobIsCloseToItsEnd(String shape) {
    cluster.runJob(createJob("earlier", shape));
    List<JobSummary> samples = sampleUntilEnd(createJob("job", shape));

    JobSummary ended = samples.removeLast();
    assertThat(samples)
        .hasSizeGreaterThan(5)
        .allSatisfy(
            sample ->
                assertThat(sample.estimatedEndEpochMillis())
                    .isCloseTo(
                        ended.endEpochMillis(), within(computeToleranceMillis(sample, ended))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"slow warm-up", "cheap reducers", "short maps", "skewed partition"})
  void everyRangeOfAFirstRunHoldsItsEndAndEveryNarrowOneIsClose(String shape) {
    List<JobSummary> samples = sampleUntilEnd(createJob("job", shape));

    JobSummary ended = samples.removeLast();
    samples.removeIf(sample -> sample.estimatedEndEpochMillis() == null);
    if (shape.equals(
        "skewed partition")) { // Nothing shows the cost of its reducers before they run.
      samples.removeIf(sample -> sample.reduces().finished() == 0);
    }
    assertThat(samples).hasSizeGreaterThan((int) ended.elapsedMillis() / 1_000);
    for (JobSummary sample : samples) {
      assertThat(ended.endEpochMillis())
          .as("%s", sample)
          .isBetween(
              sample.earliestEndEpochMillis() - 1_000, sample.latestEndEpochMillis() + 2_500);
      long nowMillis = sample.submitEpochMillis() + sample.elapsedMillis();
      if (sample.latestEndEpochMillis() - nowMillis
          <= 4 * (sample.earliestEndEpochMillis() - nowMillis)) {
        assertThat(sample.estimatedEndEpochMillis())
            .as("%s", sample)
            .isCloseTo(ended.endEpochMillis(), within(computeToleranceMillis(sample, ended)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"slow warm-up", "short maps"})
  void everyEstimateOfAFirstRunIsCloseToItsEnd(String shape) {
    List<JobSummary> samples = sampleUntilEnd(createJob("job", shape));

    JobSummary ended = samples.removeLast();
    assertThat(samples)
        .filteredOn(sample -> sample.estimatedEndEpochMillis() != null)
        .isNotEmpty()
        .allSatisfy(
            sample ->
                assertThat(sample.estimatedEndEpochMillis())
                    .isCloseTo(
                        ended.endEpochMillis(), within(computeToleranceMillis(sample, ended))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cheap reducers", "skewed partition"})
  @ExpectedFailure(bug = "first-run-estimate-inexact", message = "to be close to")
  void everyEstimateOfAFirstRunWithUnusualReducersIsCloseToItsEnd(String shape) {
    everyEstimateOfAFirstRunIsCloseToItsEnd(shape);
  }

  @Test
  void anEarlierRunSurvivesAFailoverAndIsScaledByInputSize() {
    ModelJob earlier = new ModelJob("earlier", 120, 12);
    earlier.request.setName("billing");
    earlier.reduceCpuMillis = 10_000;
    cluster.runJob(earlier);
    cluster.compactLog();
    cluster.restartCoordinator();
    cluster.runFor(2_000);
    ModelJob job = new ModelJob("job", 240, 12);
    job.reduceCpuMillis = 20_000;
    job.request.setName("billing").setDeadlineEpochMillis(cluster.getNowMillis() + 35_000);

    List<JobSummary> samples = sampleUntilEnd(job);

    assertThat(samples.getFirst().estimatedEndEpochMillis())
        .isCloseTo(samples.getLast().endEpochMillis(), within(2_000L));
    assertThat(samples.stream().map(JobSummary::deadlineState).distinct())
        .containsExactly(DeadlineState.AT_RISK, DeadlineState.MISSED);
  }

  @Test
  void aQueuedJobIsOnTrackIfTheJobBeforeItEndsInTime() {
    cluster.runJob(createJob("earlier", "cheap reducers"));
    ModelJob blocker = new ModelJob("blocker", 240, 0);
    blocker.request.setPriority(8);
    cluster.submitJob(blocker);
    cluster.runFor(5_000);
    ModelJob job = createJob("job", "cheap reducers");
    job.request.setDeadlineEpochMillis(cluster.getNowMillis() + 120_000);

    cluster.submitJob(job);

    assertThat(cluster.sendRequest(new Request.GetMetrics()).onTrackJobs()).isEqualTo(1);
    assertThat(sampleUntilEnd(job).stream().map(JobSummary::deadlineState).distinct())
        .containsExactly(DeadlineState.ON_TRACK, DeadlineState.MET);
  }

  @Test
  void nineInTenRepeatedJobsOfASaturatedNightAreWithinTwentyPercentAtTheirMidpoint() {
    DiskBoundCluster model = new DiskBoundCluster(3);
    model.cluster.cachedBlockCount = 1_696 / 4 / 20;
    runNight(model, 0);

    List<Double> errors = runNight(model, 1);

    assertThat(errors)
        .hasSize(32)
        .filteredOn(error -> Math.abs(error) > 0.2)
        .hasSizeLessThanOrEqualTo(3);
    assertThat(errors.subList(30, 32)).allMatch(error -> Math.abs(error) <= 0.2);
  }

  /**
   * Returns each job's error relative to its duration. The last two have the top priority, and
   * arrive after 30 s and 200 s.
   */
  private static List<Double> runNight(DiskBoundCluster model, int nightIndex) {
    ModelCluster cluster = model.cluster;
    Map<String, List<JobSummary>> samplesById = new LinkedHashMap<>();
    for (int index = 0; index < 32; index++) {
      String id = "job-" + nightIndex + "-" + index;
      ModelJob job =
          index < 6
              ? model.createParquetRollup(id)
              : index == 6 ? model.createFullShuffle(id, 160) : model.createRollup(id, 4);
      job.inputName = index < 6 ? "parquet" : "text";
      job.mapCpuMillis *= 0.3 + 0.2 * (index % 5);
      job.request.setName("job-" + index).setPriority(index < 30 ? 0 : 8);
      cluster.scheduleAction(
          index < 30 ? model.drawMillis(30_000) : 30_000 + 170_000L * (index - 30),
          () -> cluster.postRequest(cluster.buildSubmission(job)));
      samplesById.put(id, new ArrayList<>());
    }
    while (samplesById.values().stream()
        .anyMatch(samples -> samples.isEmpty() || !samples.getLast().state().isTerminal())) {
      cluster.runFor(500);
      cluster.sendRequest(new Request.ListJobs()).stream()
          .filter(job -> samplesById.containsKey(job.id()))
          .forEach(job -> samplesById.get(job.id()).add(job));
    }
    return samplesById.values().stream().map(EndEstimateTest::computeMidpointError).toList();
  }

  private static double computeMidpointError(List<JobSummary> samples) {
    JobSummary ended = samples.getLast();
    Long estimatedMillis =
        samples.stream()
            .filter(sample -> 2 * sample.elapsedMillis() >= ended.elapsedMillis())
            .findFirst()
            .orElseThrow()
            .estimatedEndEpochMillis();
    return estimatedMillis == null
        ? Double.POSITIVE_INFINITY
        : (double) (estimatedMillis - ended.endEpochMillis()) / (double) ended.elapsedMillis();
  }

  private static long computeToleranceMillis(JobSummary sample, JobSummary ended) {
    return 2_500 + (ended.elapsedMillis() - sample.elapsedMillis()) / 4;
  }

  private static ModelJob createJob(String id, String shape) {
    ModelJob job = new ModelJob(id, 480, 24);
    switch (shape) {
      case "slow warm-up" -> job.warmUpMillis = 5_000;
      case "cheap reducers" -> job.segmentBytes = job.splitBytes / 24;
      case "short maps" -> {
        job = new ModelJob(id, 4_800, 2);
        job.mapCpuMillis = 60;
      }
      default -> {
        job = new ModelJob(id, 24, 48);
        job.skew = 100;
      }
    }
    job.request.setName(shape);
    return job;
  }

  private List<JobSummary> sampleUntilEnd(ModelJob job) {
    List<JobSummary> samples = new ArrayList<>(List.of(cluster.submitJob(job).summary()));
    while (!samples.getLast().state().isTerminal()) {
      cluster.runFor(500);
      samples.add(cluster.getStatus(job).summary());
    }
    return samples;
  }
}
