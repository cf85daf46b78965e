package dev.millrace.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.DefineJob;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class JobDeletionTest {
  private final SimulatedMachine machine = new SimulatedMachine(new EventSchedule(0), false, false);
  private final EventTime time = new EventTime();
  private final JobTable jobs =
      new JobTable(
          new Environment(
              time,
              machine,
              (_, _) -> {
                throw new AssertionError("no executor is needed");
              },
              machine,
              machine),
          new LeaderLink(time));
  private final DefineJob definition = DefineJob.getDefaultInstance();
  private final Path file = machine.getHomePaths(definition.getJob()).directory().resolve("output");

  @BeforeEach
  void removeJobWhileDeletionsFail() {
    jobs.defineJob(definition);
    machine.files.add(file);
    machine.failsDeletions = true;
    jobs.removeJob(Objects.requireNonNull(jobs.findJob(definition.getJob())));
    advanceSeconds(3_600);
    assertThat(machine.files).containsExactly(file);
    machine.failsDeletions = false;
  }

  @Test
  void repeatsAFailedDeletion() {
    advanceSeconds(60);

    assertThat(machine.files).isEmpty();
  }

  @Test
  void keepsTheFilesOfAJobThatIsDefinedAgain() {
    jobs.defineJob(definition);
    advanceSeconds(3_600);

    assertThat(machine.files).containsExactly(file);
    assertThat(machine.servedJobs).containsKey(definition.getJob());
  }

  private void advanceSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      jobs.retryDeletions(1_000);
      while (machine.advanceDiskQueue()) {}
    }
  }
}
