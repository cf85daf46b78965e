package dev.millrace.shuffle.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationEntry;
import dev.millrace.protocol.message.ShuffleFileInfo;
import dev.millrace.worker.Fixtures;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FetchPlanTest {
  private static final int SOURCE_COUNT = 32;
  private static final int FILE_COUNT = 700;

  @Test
  void hedgesAllStorageReadsOfHalfOfTheSources() {
    assertThat(degradeSources(SOURCE_COUNT / 2).stream().mapToInt(Integer::intValue).sum())
        .isEqualTo(FILE_COUNT);
  }

  @Test
  void doesNotAskItsOnlyGoodSourceForEveryReplicaInStorage() {
    assertThat(degradeSources(SOURCE_COUNT - 1).getFirst()).isLessThan(FILE_COUNT / 4);
  }

  @ParameterizedTest
  @CsvSource({"true, survivor", "false, owner"})
  void asksStorageAtOnceForTheFileOfASourceThatIsListedAsSilent(
      boolean isSilent, String expectedId) {
    var locations = new LocationTable(1);
    locations.applyDelta(
        LocationDelta.newBuilder()
            .addSources(Fixtures.createSource("owner", 1))
            .addSources(Fixtures.createSource("survivor", 2))
            .addEntries(
                LocationEntry.newBuilder()
                    .setFile(ShuffleFileInfo.newBuilder().setStorageId(1))
                    .addSourceIndexes(0))
            .addEntries(LocationEntry.newBuilder().addSourceIndexes(0).setIsSilent(true))
            .addEntries(LocationEntry.newBuilder().addSourceIndexes(0).setIsSilent(isSilent))
            .build());
    var plan = new FetchPlan(locations, 0);

    plan.applyLocationChanges(0, 0);
    plan.findReadySources(0);

    assertThat(requireNonNull(plan.takeReadySource(0)).source.getWorkerId()).isEqualTo(expectedId);
    assertThat(plan.takeReadySource(0)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void prefersAMergedFileInStorageToSingleFilesThatLackOneOfItsMaps(int singleMapIndex) {
    var merged =
        ShuffleFileInfo.newBuilder().setNumber(1).addMergedMaps(0).addMergedMaps(1).setStorageId(1);
    var single =
        LocationEntry.newBuilder()
            .setFile(ShuffleFileInfo.newBuilder().setTaskIndex(singleMapIndex))
            .addSourceIndexes(0);
    var locations = new LocationTable(2);
    locations.applyDelta(
        LocationDelta.newBuilder()
            .addSources(Fixtures.createSource("worker", 1))
            .addEntries(single)
            .addEntries(LocationEntry.newBuilder().setFile(merged))
            .addEntries(single)
            .build());
    var plan = new FetchPlan(locations, 0);
    plan.applyLocationChanges(0, 0);
    plan.findReadySources(0);
    SourceState source = requireNonNull(plan.takeReadySource(0));

    plan.tryStartRequest(source, 0);

    assertThat(source.requestedFiles)
        .extracting(FileChoice::describeFile)
        .containsExactly(merged.build());
  }

  @Test
  void leavesStorageOnceTheWorkersOfItsFilesAreListed() {
    var files =
        List.of(
            ShuffleFileInfo.newBuilder().setStorageId(1),
            ShuffleFileInfo.newBuilder().setTaskIndex(1).setStorageId(2));
    LocationDelta.Builder delta =
        LocationDelta.newBuilder().addSources(Fixtures.createSource("first", 1));
    files.forEach(file -> delta.addEntriesBuilder().setFile(file));
    var locations = new LocationTable(2);
    locations.applyDelta(delta.build());
    var plan = new FetchPlan(locations, 0);
    plan.applyLocationChanges(0, 0);
    plan.findReadySources(0);
    SourceState first = requireNonNull(plan.takeReadySource(0));
    plan.tryStartRequest(first, 0);
    assertThat(plan.isRequestObsolete(first)).isFalse();

    delta.addSources(Fixtures.createSource("second", 2));
    files.forEach(
        file -> delta.addEntriesBuilder().setFile(file).addSourceIndexes(file.getTaskIndex()));
    locations.applyDelta(delta.build());
    plan.applyLocationChanges(0, 0);
    assertThat(plan.isRequestObsolete(first)).isTrue();
    plan.finishRequest(first, false, 0);

    List<FileChoice> choices = new ArrayList<>();
    for (SourceState source; (source = plan.takeReadySource(0)) != null; ) {
      plan.tryStartRequest(source, 0);
      choices.addAll(source.requestedFiles);
    }
    assertThat(choices).extracting(choice -> choice.storageId).containsExactly(0L, 0L);
  }

  /** Returns the number of requested and queued files of each source that stays good. */
  private static List<Integer> degradeSources(int lateCount) {
    LocationDelta.Builder delta = LocationDelta.newBuilder();
    for (int index = 0; index < SOURCE_COUNT; index++) {
      delta.addSources(Fixtures.createSource("worker-" + index, index));
    }
    for (int index = 0; index < FILE_COUNT; index++) {
      delta.addEntries(
          LocationEntry.newBuilder()
              .setFile(ShuffleFileInfo.newBuilder().setTaskIndex(index).setStorageId(index + 1L)));
    }
    var locations = new LocationTable(FILE_COUNT);
    locations.applyDelta(delta.build());
    var plan = new FetchPlan(locations, 0);
    plan.applyLocationChanges(0, 0);
    plan.findReadySources(0);
    List<SourceState> sources = new ArrayList<>();
    for (SourceState source; (source = plan.takeReadySource(0)) != null; ) {
      assertThat(plan.tryStartRequest(source, 0)).isTrue();
      sources.add(source);
    }
    sources
        .subList(0, lateCount)
        .forEach(late -> plan.degradeSource(late, SourceState.Health.LATE));
    return sources.subList(lateCount, SOURCE_COUNT).stream()
        .map(source -> source.requestedFiles.size() + source.queuedFiles.size())
        .toList();
  }
}
