package dev.millrace.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.vector.InputSource;
import dev.millrace.runtime.task.ScriptedProgram.Emitted;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.listing.InputLister;
import dev.millrace.table.manifest.InputSplit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PrefixVerifierTest {
  private TaskFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new TaskFixture(directory, 16 << 20);
  }

  @ParameterizedTest
  @CsvSource({
    "10, none, EQUAL",
    "0, none, INCONCLUSIVE",
    "10, map, DIFFERENT",
    "10, combine, DIFFERENT"
  })
  void aMapIsVerifiedOnlyByEqualOutputThatIsNotEmpty(
      int recordCount, String varyingFunction, PrefixComparison expected) {
    var program =
        new ScriptedProgram(
            List.of(createRecords(recordCount, 1)), 0, varyingFunction.equals("combine")) {
          @Override
          public void map(TaskContext context, InputSource input, RecordSink output) {
            super.map(context, input, output);
            writeTimeIf(varyingFunction.equals("map"), output);
          }

          @Override
          public void combine(TaskContext context, SortedRecords input, RecordSink output) {
            super.combine(context, input, output);
            writeTimeIf(true, output);
          }
        };
    fixture.verifiesPrefix = true;

    assertThat(
            fixture
                .createMap(program, 0, fixture.directory.resolve("map"))
                .run()
                .prefixComparison())
        .isEqualTo(expected);
    assertThat(fixture.memory.getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "10000, 1, true, EQUAL",
    "10000, 7, true, EQUAL",
    "10000, 1000, true, EQUAL",
    "10000, 7, false, DIFFERENT",
    "10000, 10000, true, INCONCLUSIVE",
    "1, 1, true, INCONCLUSIVE",
    "0, 1, true, INCONCLUSIVE"
  })
  void aReducerSeesAllRecordsAndThenWholeKeysInTheTrials(
      int recordCount, int valuesPerKey, boolean isDeterministic, PrefixComparison expected)
      throws IOException {
    List<Emitted> records = createRecords(recordCount, valuesPerKey);
    List<List<Emitted>> runs = new ArrayList<>();
    var program =
        new ScriptedProgram(List.of(records)) {
          @Override
          public void reduce(TaskContext context, SortedRecords input, RowSink output) {
            reducedGroups.clear();
            super.reduce(context, input, output);
            runs.add(new ArrayList<>());
            for (Group group : reducedGroups) {
              group.values().forEach(value -> runs.getLast().add(new Emitted(group.key(), value)));
              byte[] row = toBytes(group.key() + (isDeterministic ? 0 : runs.size()) + "\n");
              output.writeRows(row, 0, row.length, 1);
            }
          }
        };
    byte[] segment = fixture.runMap(program, 0).readSegment(0);
    fixture.verifiesPrefix = true;
    TaskFixture.SingleReduce reduce = fixture.createReduce(program, 0, 1);
    TaskFixture.deliverSegment(reduce, 0, segment);

    assertThat(reduce.run().prefixComparison()).isEqualTo(expected);
    assertThat(runs.removeFirst()).isEqualTo(records);
    for (List<Emitted> trial : runs) {
      assertThat(trial)
          .hasSizeLessThanOrEqualTo(recordCount / 8)
          .isEqualTo(records.subList(0, trial.size()));
      assertThat(trial.size() % valuesPerKey).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void oneRowThatAgreesByChanceDoesNotVerifyAReducer(int pauseMillis) throws IOException {
    var runCount = new AtomicInteger();
    var program =
        new ScriptedProgram(List.of(createRecords(1_000, 100))) {
          @Override
          public void reduce(TaskContext context, SortedRecords input, RowSink output) {
            super.reduce(context, input, output);
            byte[] row = toBytes(runCount.getAndIncrement() < 3 ? "same\n" : "other\n");
            output.writeRows(row, 0, row.length, 1);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
          }
        };
    byte[] segment = fixture.runMap(program, 0).readSegment(0);
    fixture.verifiesPrefix = true;
    TaskFixture.SingleReduce reduce = fixture.createReduce(program, 0, 1);
    TaskFixture.deliverSegment(reduce, 0, segment);

    assertThat(reduce.run().prefixComparison()).isEqualTo(PrefixComparison.DIFFERENT);
  }

  @Test
  void aTrialHasTheBadRecordLimitOfItsTask() {
    List<Long> limits = new ArrayList<>();
    var program =
        new ScriptedProgram(List.of(createRecords(1, 1))) {
          @Override
          public void map(TaskContext context, InputSource input, RecordSink output) {
            limits.add(context.getBadRecords().getMaxCount());
            super.map(context, input, output);
          }
        };
    fixture.verifiesPrefix = true;

    fixture.runMap(program, 0);

    assertThat(limits).containsExactly(0L, 0L, 0L);
  }

  @ParameterizedTest
  @CsvSource({"1, false, EQUAL", "1, true, DIFFERENT", "0, false, INCONCLUSIVE"})
  void aMapThatObservesTheEndOfItsInputSeesOnlyTheEndOfItsSplit(
      int recordsPerChunk, boolean writesTime, PrefixComparison expected) throws IOException {
    Path file = Files.writeString(fixture.directory.resolve("input"), "line\n".repeat(1 << 20));
    List<Long> endOffsets = new ArrayList<>();
    var program =
        new ScriptedProgram(List.of(createRecords(recordsPerChunk, 1))) {
          @Override
          public boolean observesEndOfInput() {
            return true;
          }

          @Override
          public void map(TaskContext context, InputSource input, RecordSink output) {
            long byteCount = 0;
            for (InputChunk chunk = input.readChunk(); chunk != null; chunk = input.readChunk()) {
              byteCount += chunk.end() - chunk.start();
              super.map(context, input, output);
              writeTimeIf(writesTime, output);
            }
            endOffsets.add(byteCount);
          }
        };
    InputFile pinned =
        InputLister.pinInputs(fixture.storage, List.of(StoragePath.of(file))).files().getFirst();
    fixture.split = new InputSplit(List.of(new InputSplit.Range(pinned, 0, pinned.length())));
    fixture.verifiesPrefix = true;

    TaskResult result = fixture.createMap(program, 0, fixture.directory.resolve("map")).run();

    assertThat(endOffsets).containsExactly(Files.size(file));
    assertThat(result.prefixComparison()).isEqualTo(expected);
  }

  @Test
  @Timeout(60)
  void aReducerThatWaitsForItsLastKeyIsLeftToASecondAttempt() throws IOException {
    List<Integer> groupCounts = new ArrayList<>();
    var program =
        new ScriptedProgram(List.of(createRecords(1_000, 1))) {
          @Override
          public boolean observesEndOfInput() {
            return true;
          }

          @Override
          public void reduce(TaskContext context, SortedRecords input, RowSink output) {
            reducedGroups.clear();
            super.reduce(context, input, output);
            groupCounts.add(reducedGroups.size());
            while (reducedGroups.size() < 1_000 && !Thread.currentThread().isInterrupted()) {
              context.checkCancelled();
              LockSupport.parkNanos(1_000_000);
            }
          }
        };
    byte[] segment = fixture.runMap(program, 0).readSegment(0);
    fixture.verifiesPrefix = true;
    TaskFixture.SingleReduce reduce = fixture.createReduce(program, 0, 1);
    TaskFixture.deliverSegment(reduce, 0, segment);

    assertThat(reduce.run().prefixComparison()).isEqualTo(PrefixComparison.INCONCLUSIVE);
    assertThat(groupCounts).startsWith(1_000);
  }

  private static void writeTimeIf(boolean condition, RecordSink output) {
    if (condition) {
      var batch = new RecordBatch(1, 0);
      ScriptedProgram.addRecord(batch, "time", Long.toString(System.nanoTime()));
      batch.setLastPartition(0);
      batch.flushTo(output);
    }
  }

  private static List<Emitted> createRecords(int recordCount, int valuesPerKey) {
    return IntStream.range(0, recordCount)
        .mapToObj(
            index ->
                new Emitted(
                    String.format(Locale.ROOT, "key-%05d", index / valuesPerKey), "value-" + index))
        .toList();
  }
}
