package dev.millrace.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.CancelAttempt;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.Ping;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.Registered;
import dev.millrace.protocol.message.WorkerMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LeaderChangeTest {
  private static final CoordinatorMessage CANCEL =
      CoordinatorMessage.newBuilder().setCancelAttempt(CancelAttempt.getDefaultInstance()).build();

  private final SimulatedMachine machine = new SimulatedMachine(new EventSchedule(0), false, false);
  private final WorkerCore core =
      new WorkerCore(
          Register.newBuilder().setSlotCount(1).setTaskMemoryBytes(1 << 30).build(),
          new Environment(
              new EventTime(),
              machine,
              (_, _) -> {
                throw new AssertionError("no executor is needed");
              },
              machine,
              machine));
  private final RecordingConnection predecessor = new RecordingConnection();
  private final RecordingConnection successor = new RecordingConnection();

  private static final class RecordingConnection implements Connection {
    private final List<WorkerMessage> messages = new ArrayList<>();

    @Override
    public void send(WorkerMessage message) {
      messages.add(message);
    }

    @Override
    public void sendBulk(WorkerMessage message) {
      send(message);
    }

    @Override
    public void close() {}
  }

  @BeforeEach
  void listAnOutputForTheSuccessor() {
    DefineJob job = DefineJob.newBuilder().setReducerCount(1).build();
    AttemptEnded map =
        AttemptEnded.newBuilder().setResult(AttemptResult.getDefaultInstance()).build();
    core.restoreJob(job, List.of(map.toByteString()), machine.getHomePaths(job.getJob()));
    core.addConnection(predecessor, "");
    assertThat(acceptRegistration(predecessor, 1)).isTrue();
    core.addConnection(successor, "");
    assertThat(successor.messages.getFirst().getRegister().getFinishedList()).containsExactly(map);
  }

  @Test
  void registersAgainIfThePredecessorHasDeletedAListedOutput() {
    assertThat(core.handleMessage(predecessor, CANCEL)).isTrue();

    assertThat(acceptRegistration(successor, 2)).isFalse();

    assertThat(core.isLeaderNeeded()).isTrue();
    var retry = new RecordingConnection();
    core.addConnection(retry, "");
    assertThat(core.handleMessage(predecessor, CANCEL)).isFalse();
    assertThat(acceptRegistration(retry, 2)).isTrue();
    assertThat(retry.messages.getFirst().getRegister().getFinishedList()).isEmpty();
  }

  @Test
  void aPingOfThePredecessorKeepsTheRegistrationValid() {
    core.handleMessage(
        predecessor, CoordinatorMessage.newBuilder().setPing(Ping.getDefaultInstance()).build());
    assertThat(acceptRegistration(successor, 2)).isTrue();
  }

  private boolean acceptRegistration(Connection connection, int epoch) {
    return core.handleRegistered(connection, Registered.newBuilder().setEpoch(epoch).build());
  }
}
