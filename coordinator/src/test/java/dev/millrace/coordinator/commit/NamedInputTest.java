package dev.millrace.coordinator.commit;

import static dev.millrace.coordinator.commit.TestCommitters.createCommitter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.log.LogPosition;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.table.JobPlanner;
import dev.millrace.table.StorageResult;
import dev.millrace.table.StorageResult.Difference;
import dev.millrace.table.TableScan;
import dev.millrace.table.directory.DirectoryScan;
import dev.millrace.table.manifest.ListingScope;
import dev.millrace.table.pipeline.PipelineGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pipeline reads all days, and one of them through the link {@code current}. */
class NamedInputTest {
  private final FileSystem storage = new FileStorage();
  private final TableScan scan = new DirectoryScan(storage);
  @TempDir private Path directory;

  @BeforeEach
  void createInput() throws IOException {
    writeDay(1);
    writeDay(2);
    pointLink(2);
  }

  @Test
  void aRepeatedSubmissionSeesARedirectedLink() throws IOException {
    JobRequest request = createRequest("current");
    JobEnded job =
        JobEnded.newBuilder()
            .setSubmission(
                JobSubmitted.newBuilder()
                    .setRequest(request)
                    .setPlan(planSecondStage(request, true)))
            .build();
    var comparator = new JobComparator(scan, createCommitter(storage), job, new ListingScope());
    assertThat(comparator.findDifference()).isEqualTo(Difference.NONE);

    pointLink(1);
    assertThat(comparator.findDifference()).isEqualTo(Difference.INPUT_CHANGED);
  }

  @Test
  void anInputWithoutADigestIsUnverifiable() throws IOException {
    JobRequest request = createRequest("logs/day-2");
    JobEnded.Builder job = JobEnded.newBuilder();
    job.getSubmissionBuilder()
        .setRequest(request)
        .setPlan(planSecondStage(request, false).toBuilder().clearInputDigest());
    assertThat(
            new JobComparator(scan, createCommitter(storage), job.build(), new ListingScope())
                .findDifference())
        .isEqualTo(Difference.UNVERIFIABLE);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "1, false", "3, false"})
  void aRestartRefusesARedirectedLink(int day, boolean hasDigests) throws IOException {
    JobRequest request = createRequest("current");
    JobPlan plan = planSecondStage(request, hasDigests);
    writeDay(3);
    pointLink(day);
    assertThatThrownBy(() -> planRestart(request, plan)).hasMessageContaining("A named input");
  }

  @ParameterizedTest
  @CsvSource({"current, true", "logs/day-2, true", "logs/day-2, false"})
  void aRestartIgnoresANewDay(String dayInput, boolean hasDigests) throws IOException {
    JobRequest request = createRequest(dayInput);
    JobPlan plan = planSecondStage(request, hasDigests);
    writeDay(3);
    Files.createLink(directory.resolve("logs/day-1/link"), directory.resolve("logs/day-1/events"));
    JobPlan restarted = planRestart(request, plan);
    assertThat(restarted.getSplitsList()).isEqualTo(plan.getSplitsList());
    assertThat(restarted.getPipeline().getSourcesMap())
        .isEqualTo(plan.getPipeline().getSourcesMap());
  }

  @Test
  void anUpgradeIgnoresANewFileInTheInputOfTheRunningStage() throws IOException {
    JobRequest request = createRequest("logs/day-2");
    JobPlan expected = planSecondStage(request, false);
    JobPlan source =
        expected.getPipeline().getSourcesOrThrow(new PipelineGraph.Source(false, "all").toString());
    JobPlan.Builder plan = expected.toBuilder().clearSplits().addAllSplits(source.getSplitsList());
    plan.getPipelineBuilder().clearSources();
    writeDay(3);
    assertThat(planRestart(request, plan.build()).getPipeline().getSourcesMap())
        .isEqualTo(expected.getPipeline().getSourcesMap());
  }

  @Test
  void anUpgradeRefusesARedirectedLinkAfterAJoin() throws IOException {
    JobRequest request =
        createJoinRequest("logs/day-2", false).toBuilder()
            .setInputUris(0, directory.resolve("recent").toString())
            .build();
    Path link =
        Files.createSymbolicLink(directory.resolve("recent"), directory.resolve("logs/day-2"));
    JobPlan plan = planFinishedJoin(request);
    writeDay(3);
    Files.delete(link);
    Files.createSymbolicLink(link, directory.resolve("logs/day-3"));
    assertThatThrownBy(() -> planRestart(request, plan)).hasMessageContaining("A named input");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInputOfAFinishedJoinMayBeEmptyOnlyIfItWas(boolean wasEmpty) throws IOException {
    Path link = directory.resolve("recent");
    Path emptyDay = Files.createDirectory(directory.resolve("empty"));
    JobRequest request =
        createJoinRequest("logs/day-2", false).toBuilder()
            .setInputUris(0, link.toString())
            .setAllowEmptyInput(true)
            .build();
    Files.createSymbolicLink(link, wasEmpty ? emptyDay : directory.resolve("logs/day-2"));
    JobPlan.Builder plan = planFinishedJoin(request).toBuilder();
    plan.getPipelineBuilder()
        .getFinishedStagesBuilder(1)
        .getTotalsBuilder()
        .setPlannedInputBytes(wasEmpty ? 2 : 4);
    Files.delete(link);
    Files.createSymbolicLink(link, emptyDay);
    JobEnded.Builder job = JobEnded.newBuilder();
    job.getSubmissionBuilder().setRequest(request).setPlan(plan);

    assertThat(
            new JobComparator(scan, createCommitter(storage), job.build(), new ListingScope())
                .findDifference())
        .isEqualTo(wasEmpty ? Difference.NONE : Difference.INPUT_CHANGED);
    if (wasEmpty) {
      assertThat(planRestart(request, plan.build()).getSplitsList()).hasSize(1);
    } else {
      assertThatThrownBy(() -> planRestart(request, plan.build()))
          .hasMessageContaining("A named input");
    }
  }

  @ParameterizedTest
  @CsvSource({"logs/day-1, false", "logs/day-1, true", "logs/day-2, false", "logs/day-2, true"})
  void anUpgradeIgnoresANewFileAfterAJoin(String inputDirectory, boolean joinsStage)
      throws IOException {
    JobRequest request = createJoinRequest("logs/day-2", joinsStage);
    JobPlan plan = planFinishedJoin(request);
    JobPlan expected = planSecondStage(request, true);
    Files.writeString(directory.resolve(inputDirectory).resolve("late"), "late\n");
    assertThat(planRestart(request, plan).getPipeline().getInputDigestsMap())
        .isEqualTo(expected.getPipeline().getInputDigestsMap());
  }

  /** Returns a plan of version 4 of the log, whose join has read 4 bytes. */
  private JobPlan planFinishedJoin(JobRequest request) throws IOException {
    JobPlan.Builder plan = planSecondStage(request, false).toBuilder();
    Path round = directory.resolve("round");
    Files.writeString(
        Files.createDirectories(round.resolve("output/records")).resolve("part-00000"), "12");
    plan.getPipelineBuilder()
        .getFinishedStagesBuilder(0)
        .setDirectoryUri(StoragePath.of(round).toString())
        .setRecordFileCount(1);
    plan.getPipelineBuilder()
        .clearSources()
        .addFinishedStagesBuilder()
        .getTotalsBuilder()
        .setPlannedInputBytes(4);
    return plan.build();
  }

  /** Joins day 1 with {@code dayInput}, or with the result of the stage that reads it. */
  private JobRequest createJoinRequest(String dayInput, boolean joinsStage) {
    var day = new PipelineGraph.Source(false, "day");
    List<PipelineGraph.Source> sources =
        List.of(
            new PipelineGraph.Source(false, "all"), new PipelineGraph.Source(joinsStage, "day"));
    var graph =
        new PipelineGraph(
            List.of(
                new PipelineGraph.Stage("day", List.of(day), List.of(), 1, true, Map.of()),
                new PipelineGraph.Stage("all", sources, List.of(), 1, true, Map.of())));
    JobRequest.Builder request =
        createRequest(dayInput).toBuilder()
            .setInputUris(0, directory.resolve("logs/day-1").toString());
    request.getProgramBuilder().putAllSettings(graph.toSettings());
    return request.build();
  }

  private JobPlan planRestart(JobRequest request, JobPlan plan) throws IOException {
    return JobPlanner.planRestart(scan, request, plan, new ListingScope());
  }

  /** Plans the job, and marks its first stage as finished. Version 4 of the log has no digests. */
  private JobPlan planSecondStage(JobRequest request, boolean hasDigests) throws IOException {
    StoragePath state = StoragePath.of(directory.resolve("state"));
    StorageResult result =
        new SubmissionChecker(
                scan,
                createCommitter(storage),
                new ArtifactStore(storage, state, LogPosition.getDefaultInstance()))
            .planJob(
                new StorageOperation.PlanJob(JobKey.getDefaultInstance(), request, false),
                new ListingScope());
    JobPlan.Builder plan = ((StorageResult.Planned) result).plan().toBuilder();
    plan.getPipelineBuilder().addFinishedStagesBuilder().getTotalsBuilder().setPlannedInputBytes(2);
    if (!hasDigests) {
      plan.getPipelineBuilder().clearInputDigests();
    }
    return plan.build();
  }

  private JobRequest createRequest(String dayInput) {
    Map<String, String> settings =
        new PipelineGraph(
                Stream.of("day", "all")
                    .map(
                        name ->
                            new PipelineGraph.Stage(
                                name,
                                List.of(new PipelineGraph.Source(false, name)),
                                List.of(),
                                1,
                                true,
                                Map.of()))
                    .toList())
            .toSettings();
    PipelineGraph.bindInput(settings, "all", List.of(0));
    PipelineGraph.bindInput(settings, "day", List.of(1));
    JobRequest.Builder request =
        JobRequest.newBuilder()
            .addInputUris(directory.resolve("logs").toString())
            .addInputUris(directory.resolve(dayInput).toString())
            .setOutputUri(directory.resolve("output").toString());
    request.getProgramBuilder().putAllSettings(settings);
    return request.build();
  }

  private void writeDay(int day) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("logs/day-" + day)).resolve("events"),
        day + "\n");
  }

  private void pointLink(int day) throws IOException {
    Files.deleteIfExists(directory.resolve("current"));
    Files.createSymbolicLink(directory.resolve("current"), directory.resolve("logs/day-" + day));
  }
}
