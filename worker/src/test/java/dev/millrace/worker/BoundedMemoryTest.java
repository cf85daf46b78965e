package dev.millrace.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.runtime.python.PythonProgram;
import dev.millrace.storage.StoragePath;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs tasks whose data exceeds what the executor's heap of 64 MiB has free. */
class BoundedMemoryTest {
  private TestWorker worker;

  @BeforeEach
  void startWorker(@TempDir Path directory) throws Exception {
    worker = new TestWorker(directory, "--scratch-limit=1g");
  }

  @AfterEach
  void stopWorker() {
    worker.close();
  }

  @Test
  void aMapAndAReducerSpillBesideALargeTable() throws Exception {
    DefineJob job = worker.defineJob(worker.createJavaJob(1));

    AttemptEnded map = worker.runMap(job, 0, "retain most\nemit 80 MB\nretain most in reduce");

    assertThat(countRecords(map)).isEqualTo(80_003);
    assertThat(runReduce(job).getResult().getOutputs(0).getRecordCount()).isEqualTo(80_003);
  }

  @Test
  void aSkippableRecordMayEmitMoreThanTheHeap() throws Exception {
    DefineJob job = worker.defineJob(worker.createJavaJob(1).setMaxBadRecords(1));

    assertThat(countRecords(worker.runMap(job, 0, "emit 80 MB"))).isEqualTo(80_001);
  }

  @Test
  void pythonFramesAreBoundedByTheirLength() throws Exception {
    DefineJob.Builder builder =
        worker.createJob(1, PythonProgram.createSettings("job.py", false)).setMaxBadRecords(1);
    worker.addArtifact(
        builder,
        "job.py",
        """
        def map(line):
            for _ in range(int(line)):
                yield 1, "x" * 500_000

        def reduce(key, values):
            yield from values
        """
            .getBytes(UTF_8));
    DefineJob job = worker.defineJob(builder);

    assertThat(countRecords(worker.runMap(job, 0, "1\n".repeat(70) + "70"))).isEqualTo(140);
    assertThat(runReduce(job).getResult().getOutputs(0).getLength()).isEqualTo(140L * 500_003);
  }

  /**
   * pyarrow wrote 1,000 times one value of 70,000 bytes, with a dictionary and as DELTA_BYTE_ARRAY.
   */
  @ParameterizedTest
  @ValueSource(strings = {"page", "delta"})
  void pythonReadsParquetRowsThatShareALongValue(String column) throws Exception {
    DefineJob.Builder builder =
        worker.createJob(
            1,
            PythonProgram.addColumns(
                PythonProgram.createSettings("job.py", false),
                List.of("TEXT required " + column),
                false));
    worker.addArtifact(
        builder,
        "job.py",
        """
        INPUT_COLUMNS = {"%1$s": str}

        def map(row):
            yield len(row["%1$s"]), 1

        def reduce(length, counts):
            yield sum(counts)
        """
            .formatted(column)
            .getBytes(UTF_8));
    DefineJob job = worker.defineJob(builder);
    Path file = Path.of(requireNonNull(getClass().getResource("long-values.parquet")).toURI());

    AttemptId map =
        worker.startMap(Fixtures.createAttempt(job, TaskKind.MAP, 0, 0), StoragePath.of(file));

    assertThat(countRecords(worker.coordinator.takeEnd(map))).isEqualTo(1_000);
    assertThat(TestWorker.readOutput(job, runReduce(job))).isEqualTo("70000\t1000\n");
  }

  private static long countRecords(AttemptEnded map) {
    assertThat(map.hasResult()).as("%s", map).isTrue();
    return map.getResult().getMap().getProduced().getRecordCount();
  }

  private AttemptEnded runReduce(DefineJob job) throws Exception {
    AttemptId reduce = worker.startReduce(job);
    AttemptId map = Fixtures.createAttempt(job, TaskKind.MAP, 0, 0);
    worker.coordinator.send(
        CoordinatorMessage.newBuilder()
            .setLocationDelta(Fixtures.createDelta(0, map, worker.getSource())));
    AttemptEnded ended = worker.coordinator.takeEnd(reduce);
    assertThat(ended.hasResult()).as("%s", ended).isTrue();
    return ended;
  }
}
