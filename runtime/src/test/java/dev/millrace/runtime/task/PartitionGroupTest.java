package dev.millrace.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.task.ScriptedProgram.Emitted;
import dev.millrace.runtime.task.TaskFixture.MapOutput;
import dev.millrace.shuffle.merge.SegmentStore;
import dev.millrace.shuffle.segment.PartitionRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reducers of consecutive partitions that share one store. */
class PartitionGroupTest {
  private static final PartitionRange RANGE = new PartitionRange(0, 8);
  private static final int MAP_COUNT = 300;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {2 << 20, 8 << 20, 16 << 20})
  void spillsLittleMoreThanTheExcessAndInLongFiles(int memoryBytes) throws IOException {
    var worker = createWorker(memoryBytes);
    ScriptedProgram program = createProgram(MAP_COUNT);
    List<MapOutput> outputs = worker.runMaps(program);
    try (SegmentStore segments = worker.createStore(RANGE, MAP_COUNT)) {
      for (int mapIndex = 0; mapIndex < MAP_COUNT; mapIndex++) {
        TaskFixture.deliverSegments(segments, RANGE, outputs.get(mapIndex).file());
        assertThat(worker.memory.getReservedBytes()).isLessThan(memoryBytes);
      }
      List<Long> spillLengths =
          worker.listScratchFiles().stream().map(file -> file.toFile().length()).toList();
      long excessBytes = segments.getAcceptedBytes() - worker.memory.getRecordBudgetBytes();
      assertThat(spillLengths.stream().mapToLong(Long::longValue).sum())
          .isLessThanOrEqualTo(excessBytes < 0 ? 0 : excessBytes + memoryBytes / 2);
      assertThat(spillLengths).allMatch(length -> length > memoryBytes / 2 / RANGE.count());
      for (int partition = 0; partition < RANGE.count(); partition++) {
        worker.createReduce(program, partition, segments).run();
      }
    }
    assertThat(program.reducedGroups).hasSize(160);
    assertValuesInMapOrder(program, MAP_COUNT);
    assertThat(worker.memory.getReservedBytes()).isZero();
    assertThat(worker.listScratchFiles()).isEmpty();
  }

  @Test
  void pausedStoreSpillsToLendMemoryAndCompletesOnlyOnceResumed() throws IOException {
    var worker = createWorker(16 << 20);
    ScriptedProgram program = createProgram(MAP_COUNT);
    List<MapOutput> outputs = worker.runMaps(program);
    try (SegmentStore segments = worker.createStore(RANGE, MAP_COUNT)) {
      for (MapOutput output : outputs.subList(1, MAP_COUNT)) {
        TaskFixture.deliverSegments(segments, RANGE, output.file());
      }
      assertThat(worker.listScratchFiles()).isEmpty();

      assertThat(segments.tryPause()).isTrue();
      segments.lendMemory();
      TaskFixture.deliverSegments(segments, RANGE, outputs.getFirst().file());

      long spilledBytes =
          worker.listScratchFiles().stream().mapToLong(file -> file.toFile().length()).sum();
      assertThat(segments.getAcceptedBytes() - spilledBytes + worker.memory.getLendableBytes())
          .isLessThan(worker.memory.getRecordBudgetBytes());
      assertThat(segments.isComplete()).isFalse();
      segments.resume();
      assertThat(segments.tryPause()).isFalse();
      for (int partition = 0; partition < RANGE.count(); partition++) {
        worker.createReduce(program, partition, segments).run();
      }
    }
    assertValuesInMapOrder(program, MAP_COUNT);
    assertThat(worker.memory.getReservedBytes()).isZero();
  }

  @Test
  void transferThatFailsInALaterPartitionLeavesNothingInTheEarlierOnes() throws IOException {
    var worker = createWorker(1 << 20);
    ScriptedProgram program = createProgram(1);
    Path file = worker.runMap(program, 0).file();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    Path corrupt = Files.write(directory.resolve("corrupt"), bytes);
    try (SegmentStore segments = worker.createStore(RANGE, 1)) {
      assertThatThrownBy(() -> TaskFixture.deliverSegments(segments, RANGE, corrupt))
          .hasMessageContaining("partition 7");
      assertThat(segments.getAcceptedBytes()).isZero();
      assertThat(worker.memory.getReservedBytes()).isZero();
      assertThat(TaskFixture.deliverSegments(segments, RANGE, file)).isTrue();
      worker.createReduce(program, 0, segments).run();
    }
    assertValuesInMapOrder(program, 1);
  }

  @Test
  void droppedPartitionCannotBeReducedAndNeedsNoMoreSegments() throws IOException {
    var worker = createWorker(1 << 20);
    ScriptedProgram program = createProgram(2);
    List<MapOutput> outputs = worker.runMaps(program);
    try (SegmentStore segments = worker.createStore(RANGE, 2)) {
      TaskFixture.deliverSegments(segments, RANGE, outputs.get(0).file());
      segments.dropPartition(0);
      TaskFixture.deliverSegments(segments, new PartitionRange(1, 7), outputs.get(1).file());
      assertThatThrownBy(worker.createReduce(program, 0, segments)::run)
          .hasFieldOrPropertyWithValue("kind", TaskFailure.Kind.CANCELLED);
      worker.createReduce(program, 1, segments).run();
    }
    assertValuesInMapOrder(program, 2);
    assertThat(worker.memory.getReservedBytes()).isZero();
  }

  private TaskFixture createWorker(int memoryBytes) throws IOException {
    var worker = new TaskFixture(directory, memoryBytes);
    worker.partitionCount = RANGE.count();
    return worker;
  }

  /** Each map emits 32 KB: one value for each of 160 keys. */
  private static ScriptedProgram createProgram(int mapCount) {
    return new ScriptedProgram(
        IntStream.range(0, mapCount)
            .mapToObj(
                mapIndex ->
                    IntStream.range(0, 160)
                        .mapToObj(key -> new Emitted("key" + key, formatValue(mapIndex)))
                        .toList())
            .toList());
  }

  private static String formatValue(int mapIndex) {
    return "v".repeat(200) + mapIndex;
  }

  private static void assertValuesInMapOrder(ScriptedProgram program, int mapCount) {
    List<String> expected =
        IntStream.range(0, mapCount).mapToObj(PartitionGroupTest::formatValue).toList();
    assertThat(program.reducedGroups)
        .isNotEmpty()
        .allMatch(group -> group.values().equals(expected));
  }
}
