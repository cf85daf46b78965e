package dev.millrace.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.format.record.JobSettings;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FailureCause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs tasks beside a reducer that waits in the same real executor. */
@Timeout(120)
final class SharedExecutorTest {
  private static final String JOB_SOURCE =
      """
      import dev.millrace.api.*;
      import java.util.*;

      public class StatelessJob implements Job<String, Long> {
        public void map(Line line, Emitter<String, Long> output) {
          System.out.println("mapping " + line);
          System.out.close();
          List<byte[]> retained = new ArrayList<>();
          while (line.toString().equals("allocate")) retained.add(new byte[100_000]);
          while (line.toString().equals("spin")) {}
          output.emit(line.toString(), 1L);
        }

        public void reduce(String key, Iterable<Long> values, Output output) {
          System.out.println("reducing " + key);
          output.write(values.iterator().next());
        }
      }
      """;

  private TestWorker worker;
  private FakeCoordinator coordinator;
  private byte[] jar;
  private DefineJob waitingJob;
  private AttemptId finishedMap;
  private AttemptId reducer;
  private ProcessHandle sharedExecutor;

  @BeforeEach
  void startReducer(@TempDir Path directory) throws Exception {
    worker = new TestWorker(directory, "--slots=2");
    coordinator = worker.coordinator;
    jar = TestWorker.compileJar(directory, "StatelessJob", JOB_SOURCE);
    waitingJob = defineJob();
    finishedMap = worker.runMap(waitingJob, 0, "a").getAttempt();
    reducer = worker.startReduce(waitingJob);
    coordinator.waitForPhase(reducer, AttemptPhase.FETCHING);
    sharedExecutor = listExecutors().getFirst();
  }

  @AfterEach
  void stopWorker() {
    worker.close();
  }

  @Test
  void tasksShareOneJvmButNotTheirOutput() throws Exception {
    AttemptId map = worker.startMap(defineJob(), 0, "spin");
    assertThat(takeLog(map)).isEqualTo("mapping spin\n");

    assertThat(finishReducer().getResult().getOutputs(0).getName()).doesNotContain("repeated");

    assertThat(takeLog(reducer)).isEqualTo("reducing a\n");
    assertThat(listExecutors()).containsExactly(sharedExecutor);
  }

  @Test
  void exhaustedHeapIsChargedOnlyToTheTaskThatExhaustsItAlone() throws Exception {
    AttemptEnded ended = worker.runMap(defineJob(), 0, "allocate");

    assertThat(ended.getFailure().getCause()).isEqualTo(FailureCause.MEMORY_LIMIT);
    assertThat(ended.getFailure().getMessage()).contains("limit of 64");
    assertThat(finishReducer().getResult().getOutputs(0).getName()).contains("repeated");
  }

  @Test
  void taskThatIgnoresItsCancellationIsKilledOnceTheOthersHaveEnded() throws Exception {
    AttemptId map = worker.startMap(defineJob(), 0, "spin");
    takeLog(map);
    worker.cancelAttempt(map);
    DefineJob laterJob = defineJob();

    for (int number = 0; listExecutors().size() == 1; number++) {
      AttemptId probe = map.toBuilder().setJob(laterJob.getJob()).setNumber(number).build();
      assertThat(coordinator.takeEnd(worker.startMap(probe, "b")).hasResult()).isTrue();
      Thread.sleep(200);
    }

    assertThat(finishReducer().getResult().getOutputs(0).getName()).doesNotContain("repeated");
    sharedExecutor.onExit().join();
  }

  @Test
  void jobWithStaticStateGetsAnExecutorOfItsOwn() throws Exception {
    AttemptEnded ended = worker.runMap(worker.defineJob(worker.createJavaJob(1)), 0, "a");

    assertThat(TestWorker.getExecutorPid(ended)).isNotEqualTo(sharedExecutor.pid());
    assertThat(finishReducer().getResult().getOutputs(0).getName()).doesNotContain("repeated");
  }

  private DefineJob defineJob() throws Exception {
    DefineJob.Builder job = worker.createJob(1, JobSettings.forJavaJob("StatelessJob"));
    worker.addArtifact(job, JobSettings.JAR_ARTIFACT_NAME, jar);
    return worker.defineJob(job);
  }

  private AttemptEnded finishReducer() throws Exception {
    coordinator.send(
        CoordinatorMessage.newBuilder()
            .setLocationDelta(Fixtures.createDelta(0, finishedMap, worker.getSource())));
    AttemptEnded ended = coordinator.takeEnd(reducer);
    assertThat(TestWorker.readOutput(waitingJob, ended)).isEqualTo("a\t1\n");
    return ended;
  }

  private String takeLog(AttemptId attempt) throws InterruptedException {
    return coordinator
        .takeMessage(message -> message.getTaskLog().getAttempt().equals(attempt))
        .getTaskLog()
        .getText()
        .toStringUtf8();
  }

  /** An executor's temporary directory is below the worker's. */
  private List<ProcessHandle> listExecutors() {
    return ProcessHandle.current()
        .children()
        .filter(child -> readCommandLine(child).contains(worker.directory.toString()))
        .toList();
  }

  /** {@link ProcessHandle.Info} truncates a long command line. */
  private static String readCommandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
    } catch (IOException _) {
      return "";
    }
  }
}
