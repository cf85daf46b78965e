package dev.millrace.systemtests.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.history.History;
import dev.millrace.systemtests.history.HistoryEvent.CancelRequested;
import dev.millrace.systemtests.history.HistoryEvent.JobSubmitted;
import dev.millrace.systemtests.history.HistoryEvent.OutcomeReported;
import dev.millrace.systemtests.history.HistoryEvent.OutputObserved;
import dev.millrace.systemtests.history.HistoryEvent.ReduceCommitted;
import dev.millrace.systemtests.history.HistoryEvent.TaskExecuted;
import dev.millrace.systemtests.history.OutputSnapshot;
import dev.millrace.systemtests.history.OutputSnapshot.FileSummary;
import dev.millrace.systemtests.probe.Execution;
import dev.millrace.systemtests.probe.Execution.Point;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each checker rejects a history that breaks its promise. */
class CheckerTest {
  private static final String JOB = "job";
  private static final FileSummary FILE = new FileSummary("digest", 1, true);
  private static final OutputSnapshot EXPECTED =
      createOutput(Map.of("part-00000", FILE, "part-00001", FILE));
  private static final OutcomeReported COMMITTED =
      new OutcomeReported(JOB, true, Map.of("lines", 2L));
  private static final OutcomeReported FAILED = new OutcomeReported(JOB, false, Map.of());

  private History history;

  @BeforeEach
  void submitJob(@TempDir Path directory) throws IOException {
    history = new History(directory.resolve("history.jsonl"));
    history.append(new JobSubmitted(JOB, List.of(), 2, EXPECTED, COMMITTED.counters()));
  }

  @Test
  void acceptsAnAbsentOutputIfTheReadBeganBeforeTheCommit() {
    int startIndex = history.size();
    history.append(COMMITTED);
    history.append(new OutputObserved(JOB, startIndex, null));
    observeOutput(EXPECTED);

    assertViolated();
  }

  @Test
  void rejectsDifferentBytes() {
    commitWithOutput(
        createOutput(Map.of("part-00000", FILE, "part-00001", new FileSummary("other", 1, true))));

    assertViolated("P1");
  }

  @Test
  void rejectsAPartialDirectoryThatWasCompletedLater() {
    observeOutput(createOutput(Map.of("part-00000", FILE)));
    commitWithOutput(EXPECTED);

    assertViolated("P1", "P2");
  }

  @Test
  void rejectsOutputOfACancelledJob() {
    history.append(new CancelRequested(JOB));
    history.append(FAILED);
    assertViolated();

    observeOutput(EXPECTED);
    assertViolated("P2");
  }

  @Test
  void rejectsTwoOutcomes() {
    history.append(FAILED);
    commitWithOutput(EXPECTED);

    assertViolated("P2");
  }

  @Test
  void rejectsCommittedOutputThatDisappears() {
    commitWithOutput(EXPECTED);
    observeOutput(null);

    assertViolated("P3");
  }

  @ParameterizedTest
  @CsvSource({"1, 9, false", "2, 1, false", "2, 2, true", "3, 0, true"})
  void rejectsOnlyAReduceAttemptThatStartedAfterItsTaskCommitted(
      int epoch, int number, boolean rejected) {
    history.append(new ReduceCommitted(JOB, 0, 2, 1));
    history.append(
        new TaskExecuted(JOB, new Execution(JOB, Point.REDUCE_START, 0, epoch, number, 1)));
    commitWithOutput(EXPECTED);

    assertThat(listViolatedPromises()).isEqualTo(rejected ? List.of("P4") : List.of());
  }

  @Test
  void rejectsAJobThatHangsOrFailsWithoutCause() {
    assertViolated("P5");

    history.append(FAILED);
    assertViolated("P5");
  }

  @Test
  void rejectsTwoAttemptsOfOneMap() {
    commitWithOutput(
        new OutputSnapshot(EXPECTED.files(), new TreeMap<>(Map.of(7, Set.of("a0", "a1")))));

    assertViolated("S1");
  }

  @Test
  void rejectsACounterThatIncludesASecondAttempt() {
    history.append(new OutcomeReported(JOB, true, Map.of("lines", 3L)));
    observeOutput(EXPECTED);

    assertViolated("S3");
  }

  private static OutputSnapshot createOutput(Map<String, FileSummary> files) {
    return new OutputSnapshot(new TreeMap<>(files), new TreeMap<>());
  }

  private void commitWithOutput(OutputSnapshot output) {
    history.append(COMMITTED);
    observeOutput(output);
  }

  private void observeOutput(OutputSnapshot output) {
    history.append(new OutputObserved(JOB, history.size(), output));
  }

  private List<String> listViolatedPromises() {
    return Checker.checkHistory(history).stream()
        .map(violation -> violation.checkerName().substring(0, 2))
        .distinct()
        .toList();
  }

  private void assertViolated(String... promises) {
    assertThat(listViolatedPromises()).containsExactly(promises);
  }
}
