package dev.millrace.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.worker.Fixtures;
import java.util.Objects;
import org.junit.jupiter.api.Test;

final class RetainedResultsTest {
  @Test
  void keepsNoMoreResultsOfTheJobThatFillsTheMemory() {
    var machine = new SimulatedMachine(new EventSchedule(0), false, false);
    var time = new EventTime();
    ExecutorStarter starter =
        (_, _) -> {
          throw new AssertionError("no executor is needed");
        };
    var jobs =
        new JobTable(
            new Environment(time, machine, starter, machine, machine), new LeaderLink(time));
    LocalJob large = defineJob(jobs);
    LocalJob small = defineJob(jobs);
    large.retainedBytes = (512L << 20) - 1;

    for (int partition = 0; partition < 2; partition++) {
      recordResult(jobs, large, partition);
      recordResult(jobs, small, partition);
    }

    assertThat(large.finishedAttempts).hasSize(1);
    assertThat(small.finishedAttempts).hasSize(2);
  }

  private static LocalJob defineJob(JobTable jobs) {
    DefineJob definition = Fixtures.createJob(1, 2).build();
    jobs.defineJob(definition);
    return Objects.requireNonNull(jobs.findJob(definition.getJob()));
  }

  private static void recordResult(JobTable jobs, LocalJob job, int partition) {
    jobs.recordEndedAttempt(
        job,
        AttemptEnded.newBuilder()
            .setAttempt(Fixtures.createAttempt(job.definition, TaskKind.REDUCE, partition, 0))
            .setResult(AttemptResult.getDefaultInstance())
            .build());
  }
}
