package dev.millrace.runtime.task;

import static dev.millrace.runtime.task.TaskFixture.deliverSegment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure.Kind;
import dev.millrace.format.vector.InputSource;
import dev.millrace.runtime.task.ScriptedProgram.Emitted;
import dev.millrace.runtime.task.TaskFixture.MapOutput;
import dev.millrace.runtime.task.TaskResult.MapSummary;
import dev.millrace.runtime.task.TaskResult.ReduceSummary;
import dev.millrace.shuffle.merge.OutputMerger;
import dev.millrace.shuffle.segment.CorruptSegmentException;
import dev.millrace.shuffle.segment.PartitionRange;
import dev.millrace.shuffle.segment.SegmentCompression;
import dev.millrace.shuffle.segment.SegmentEncoding;
import dev.millrace.shuffle.segment.ShuffleFile;
import dev.millrace.shuffle.segment.ShuffleTotals;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentIntegrityTest {
  private static final String ENCODINGS = "dev.millrace.runtime.task.TaskFixture#listEncodings";

  private TaskFixture worker;

  @BeforeEach
  void createWorker(@TempDir Path directory) throws IOException {
    worker = new TaskFixture(directory, 256 << 10);
  }

  @ParameterizedTest
  @MethodSource(ENCODINGS)
  void rejectsEveryFlippedBitAndEveryOtherLength(SegmentEncoding encoding) throws IOException {
    worker.encoding = encoding;
    for (int recordCount : new int[] {0, 40}) {
      ScriptedProgram program = createProgram(recordCount, "value");
      byte[] segment = worker.runMap(program, 0).readSegment(0);
      TaskFixture.SingleReduce task = worker.createReduce(program, 0, 1);
      for (int bitIndex = 0; bitIndex < 8 * segment.length; bitIndex++) {
        assertRejected(task, 0, flipBit(segment, bitIndex));
      }
      for (int length = 0; length < segment.length + 20; length++) {
        if (length != segment.length) {
          assertRejected(task, 0, Arrays.copyOf(segment, length));
        }
      }
      deliverSegment(task, 0, segment);
      task.run();
      assertThat(program.reducedGroups).hasSize(recordCount);
    }
  }

  @ParameterizedTest
  @MethodSource(ENCODINGS)
  void rejectsEmptySegmentOfAnotherMapOrPartition(SegmentEncoding encoding) throws IOException {
    worker.encoding = encoding;
    worker.partitionCount = 2;
    ScriptedProgram program = createProgram(0, "");
    MapOutput output = worker.runMap(program, 0);
    TaskFixture.SingleReduce task = worker.createReduce(program, 0, 2);

    assertRejected(task, 1, output.readSegment(0));
    assertRejected(task, 0, output.readSegment(1));
  }

  @ParameterizedTest
  @MethodSource(ENCODINGS)
  void keepsNothingOfPartialSplicedOrRepeatedSegments(SegmentEncoding encoding) throws IOException {
    worker.encoding = encoding;
    for (int recordCount : new int[] {10, 4000, 40_000}) {
      ScriptedProgram program = createProgram(recordCount, "first");
      MapOutput output = worker.runMap(program, 0);
      byte[] segment = output.readSegment(0);
      byte[] other = worker.runMap(createProgram(recordCount, "other"), 0).readSegment(0);
      TaskFixture.SingleReduce task = worker.createReduce(program, 0, 1);

      var partial = new ByteArrayInputStream(other, 0, other.length - 1);
      assertThatThrownBy(() -> task.acceptSegment(new int[] {0}, other.length, partial))
          .isInstanceOf(EOFException.class);
      for (int tailLength = 12; tailLength < 36; tailLength++) {
        byte[] spliced = other.clone();
        System.arraycopy(
            segment, segment.length - tailLength, spliced, other.length - tailLength, tailLength);
        assertRejected(task, 0, spliced);
      }
      assertThat(deliverSegment(task, 0, segment)).isTrue();
      assertThat(deliverSegment(task, 0, other)).isFalse();

      var summary = (ReduceSummary) task.run().summary();
      assertThat(summary.consumed()).isEqualTo(output.summary().produced());
      assertThat(summary.mapFingerprint()).isEqualTo(output.summary().digest());
      assertThat(worker.memory.getReservedBytes()).isZero();
      assertThat(worker.listScratchFiles()).isEmpty();
    }
  }

  @ParameterizedTest
  @MethodSource(ENCODINGS)
  void acceptsAMergedSegmentOnlyIntactAndForExactlyItsMaps(SegmentEncoding encoding)
      throws IOException {
    worker.encoding = encoding;
    ScriptedProgram program = createProgram(3, "value");
    program = new ScriptedProgram(Collections.nCopies(3, program.splits.getFirst()));
    List<MapOutput> outputs = worker.runMaps(program);
    Path file = worker.directory.resolve("merged");
    new OutputMerger(1, encoding, (_, digest) -> digest, Aggregates.NONE)
        .mergeOutputs(
            List.of(
                new OutputMerger.Input(outputs.get(2).file(), new int[] {2}),
                new OutputMerger.Input(outputs.get(0).file(), new int[] {0})),
            file,
            () -> false);
    byte[] merged = TaskFixture.readSegment(file, 0);
    TaskFixture.SingleReduce task = worker.createReduce(program, 0, 3);

    for (int[] otherMaps : new int[][] {{0}, {0, 1}, {1, 2}, {0, 1, 2}}) {
      assertRejected(task, otherMaps, merged);
    }
    for (int bitIndex = 0; bitIndex < 8 * merged.length; bitIndex++) {
      assertRejected(task, new int[] {0, 2}, flipBit(merged, bitIndex));
    }
    assertThat(deliverSegment(task, 2, outputs.get(2).readSegment(0))).isTrue();
    assertThat(deliverSegment(task, new int[] {0, 2}, merged)).as("it repeats map 2").isFalse();
    assertThat(deliverSegment(task, 0, outputs.get(0).readSegment(0))).isTrue();
  }

  @Test
  void headerListsTheMapAndRejectsSegmentsOfAnotherVersion() throws IOException {
    MapOutput output = worker.runMap(createProgram(400, "first"), 0);
    byte[] content = Files.readAllBytes(output.file());
    byte[] stale = worker.runMap(createProgram(400, "other"), 0).readSegment(0);
    try (ShuffleFile file = ShuffleFile.open(output.file())) {
      assertThat(file.getMembers().mapIndexes()).containsExactly(0);
      assertThat(file.getMembers().digests()).containsExactly(output.summary().digest());
    }

    System.arraycopy(stale, 0, content, content.length - stale.length, stale.length);
    Files.write(output.file(), content);

    assertThatThrownBy(() -> verifyFile(output.file()))
        .isInstanceOf(CorruptSegmentException.class)
        .hasMessageContaining("other maps than its header lists");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsExchangedBlocks(boolean isEncrypted) throws IOException {
    worker.encoding =
        new SegmentEncoding(
            SegmentCompression.NONE,
            isEncrypted ? SegmentEncoding.forNetwork(new byte[32]).key() : null);
    var program = new ScriptedProgram(List.of(List.of(new Emitted("key", "abc".repeat(50_000)))));
    byte[] segment = worker.runMap(program, 0).readSegment(0);
    int blockLength = 3 + (8 << 10) + (isEncrypted ? 16 : 4);
    int second = (isEncrypted ? 12 : 0) + blockLength;
    int third = second + blockLength;
    assertThat(Arrays.copyOfRange(segment, third, third + 3))
        .as("the header of a full block")
        .containsExactly(0x80, 0x80, 0x04);

    byte[] exchanged = segment.clone();
    System.arraycopy(segment, second, exchanged, third, blockLength);
    System.arraycopy(segment, third, exchanged, second, blockLength);

    assertRejected(worker.createReduce(program, 0, 1), 0, exchanged);
  }

  @Test
  void sourceConfirmsEveryFlippedBitOfHeaderIndexAndData() throws IOException {
    worker.partitionCount = 3;
    Path file = worker.runMap(createProgram(4, "value"), 0).file();
    byte[] content = Files.readAllBytes(file);
    verifyFile(file);

    for (int bitIndex = 0; bitIndex < 8 * content.length; bitIndex++) {
      Path corrupt =
          Files.write(file.resolveSibling("bit-" + bitIndex), flipBit(content, bitIndex));
      assertThatThrownBy(() -> verifyFile(corrupt), "bit %d", bitIndex)
          .isInstanceOf(CorruptSegmentException.class);
    }
    for (int length = 0; length < content.length; length++) {
      Path truncated =
          Files.write(file.resolveSibling("length-" + length), Arrays.copyOf(content, length));
      assertThatThrownBy(() -> verifyFile(truncated)).isInstanceOf(CorruptSegmentException.class);
    }
  }

  @ParameterizedTest
  @MethodSource(ENCODINGS)
  void corruptMapSpillIsWorkerFault(SegmentEncoding encoding) throws IOException {
    worker.encoding = encoding;
    var random = new Random(1);
    var program =
        new ScriptedProgram(createProgram(5000, "value").splits) {
          @Override
          public void map(TaskContext context, InputSource input, RecordSink output) {
            super.map(context, input, output);
            corruptScratchFile(random);
          }
        };
    Path file = worker.directory.resolve("output");
    for (int trial = 0; trial < 10; trial++) {
      assertThatThrownBy(worker.createMap(program, 0, file)::run)
          .hasFieldOrPropertyWithValue("kind", Kind.WORKER_FAULT);
      assertThat(file).doesNotExist();
      assertThat(worker.listScratchFiles()).isEmpty();
    }
  }

  @ParameterizedTest
  @MethodSource(ENCODINGS)
  void corruptReduceSpillIsWorkerFault(SegmentEncoding encoding) throws IOException {
    worker.encoding = encoding;
    var random = new Random(2);
    List<List<Emitted>> splits = new ArrayList<>(createProgram(40_000, "value").splits);
    IntStream.range(0, 30).forEach(_ -> splits.addAll(createProgram(2000, "value").splits));
    var program = new ScriptedProgram(splits);
    List<MapOutput> outputs = worker.runMaps(program);
    for (int trial = 0; trial < 5; trial++) {
      TaskFixture.SingleReduce task = worker.createReduce(program, 0, outputs.size());
      for (int mapIndex = 0; mapIndex < outputs.size(); mapIndex++) {
        deliverSegment(task, mapIndex, outputs.get(mapIndex).readSegment(0));
      }
      corruptScratchFile(random);

      assertThatThrownBy(task::run).hasFieldOrPropertyWithValue("kind", Kind.WORKER_FAULT);
      assertThat(worker.listScratchFiles()).isEmpty();
    }
  }

  /** The smaller budget holds only a part of the decompressed blocks. */
  @ParameterizedTest
  @ValueSource(ints = {4 << 20, 64 << 20})
  void waitingReducerDecompressesTheSegmentsThatItHas(int budgetBytes, @TempDir Path directory)
      throws Exception {
    var reducer = new TaskFixture(directory, budgetBytes);
    reducer.encoding = SegmentEncoding.forNetwork(new byte[32]);
    var program =
        new ScriptedProgram(
            Collections.nCopies(3, createProgram(10_000, "v".repeat(100)).splits.getFirst()));
    List<MapOutput> outputs = reducer.runMaps(program);
    TaskFixture.SingleReduce task = reducer.createReduce(program, 0, 3);
    deliverSegment(task, 2, outputs.get(2).readSegment(0));
    deliverSegment(task, 0, outputs.get(0).readSegment(0));
    assertThat(reducer.memory.getReservedBytes()).isLessThan(1 << 20);

    CompletableFuture<TaskResult> result = CompletableFuture.supplyAsync(task::run);
    await().atMost(Duration.ofMinutes(1)).until(() -> reducer.memory.getReservedBytes() > 1 << 20);
    deliverSegment(task, 1, outputs.get(1).readSegment(0));

    assertThat(((ReduceSummary) result.get().summary()).consumed())
        .isEqualTo(
            outputs.stream()
                .map(output -> output.summary().produced())
                .reduce(ShuffleTotals.ZERO, ShuffleTotals::add));
    assertThat(program.reducedGroups).hasSize(10_000);
    assertThat(reducer.memory.getReservedBytes()).isZero();
  }

  @Test
  void digestDependsOnValueOrderButNotOnKeyInterleaving() {
    MapSummary original = mapRecords("a1", "b2", "a3");

    assertThat(mapRecords("b2", "a1", "a3")).usingRecursiveComparison().isEqualTo(original);
    assertThat(mapRecords("a3", "b2", "a1").digest()).isNotEqualTo(original.digest());
    assertThat(mapRecords("a3", "b2", "a1").produced()).isEqualTo(original.produced());
    assertThat(mapRecords("a2", "b1", "a3").produced()).isNotEqualTo(original.produced());
  }

  @Test
  void encryptionHidesRecordsAndNeedsTheJobKey() throws IOException {
    worker.encoding =
        new SegmentEncoding(
            SegmentCompression.NONE, SegmentEncoding.forNetwork(new byte[32]).key());
    ScriptedProgram program = createProgram(10, "confidential");
    byte[] segment = worker.runMap(program, 0).readSegment(0);

    assertThat(ScriptedProgram.toText(segment, 0, segment.length)).doesNotContain("confidential");
    worker.encoding = SegmentEncoding.LOOPBACK;
    assertRejected(worker.createReduce(program, 0, 1), 0, segment);
    byte[] clearSegment = worker.runMap(program, 0).readSegment(0);
    worker.encoding = SegmentEncoding.forNetwork(flipBit(new byte[32], 0));
    assertRejected(worker.createReduce(program, 0, 1), 0, segment);
    assertRejected(worker.createReduce(program, 0, 1), 0, clearSegment);
  }

  @Test
  void noncesDifferBetweenSegmentsAndAttempts() throws IOException {
    worker.encoding = SegmentEncoding.forNetwork(new byte[32]);
    worker.partitionCount = 5;
    List<String> nonces = new ArrayList<>();
    for (int attempt = 0; attempt < 3; attempt++) {
      MapOutput output = worker.runMap(createProgram(3000, "value"), 0);
      for (int partition = 0; partition < worker.partitionCount; partition++) {
        var preamble =
            ByteBuffer.wrap(output.readSegment(partition)).order(ByteOrder.LITTLE_ENDIAN);
        // Each segment has one full block and an empty last one, which takes the next nonce.
        nonces.add(preamble.getInt(0) + ":" + preamble.getLong(4));
        nonces.add(preamble.getInt(0) + ":" + (preamble.getLong(4) + 1));
      }
    }
    assertThat(nonces).doesNotHaveDuplicates();
  }

  private MapSummary mapRecords(String... records) {
    List<Emitted> split =
        Arrays.stream(records)
            .map(text -> new Emitted(text.substring(0, 1), text.substring(1)))
            .toList();
    return worker.runMap(new ScriptedProgram(List.of(split)), 0).summary();
  }

  private void verifyFile(Path file) throws IOException {
    try (ShuffleFile output = ShuffleFile.open(file)) {
      output.verifySegments(
          new PartitionRange(0, worker.partitionCount), worker.encoding, (_, digest) -> digest);
    }
  }

  private void corruptScratchFile(Random random) {
    try {
      List<Path> files = worker.listScratchFiles();
      Path file = files.get(random.nextInt(files.size()));
      byte[] content = Files.readAllBytes(file);
      Files.write(file, flipBit(content, random.nextInt(8 * content.length)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ScriptedProgram createProgram(int recordCount, String valuePrefix) {
    return new ScriptedProgram(
        List.of(
            IntStream.range(0, recordCount)
                .mapToObj(index -> new Emitted("key" + index, valuePrefix + index * 7_654_321))
                .toList()));
  }

  private static void assertRejected(TaskFixture.SingleReduce task, int mapIndex, byte[] segment) {
    assertRejected(task, new int[] {mapIndex}, segment);
  }

  private static void assertRejected(
      TaskFixture.SingleReduce task, int[] mapIndexes, byte[] segment) {
    assertThatThrownBy(() -> deliverSegment(task, mapIndexes, segment))
        .isInstanceOf(CorruptSegmentException.class);
  }

  private static byte[] flipBit(byte[] bytes, int bitIndex) {
    byte[] flipped = bytes.clone();
    flipped[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
    return flipped;
  }
}
