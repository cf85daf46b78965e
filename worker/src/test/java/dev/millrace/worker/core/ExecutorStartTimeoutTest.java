package dev.millrace.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.DiskActivity;
import dev.millrace.protocol.message.ExecutorCommand;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.Registered;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.worker.Fixtures;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ExecutorStartTimeoutTest {
  private final EventSchedule schedule = new EventSchedule(0);
  private final SimulatedMachine machine = new SimulatedMachine(schedule, false, false);
  private final List<AttemptEnded> endedAttempts = new ArrayList<>();

  @Test
  void executorThatNeverBecomesReadyFailsTheAttempt() {
    schedule.stopFaults();
    var core =
        new WorkerCore(
            Register.newBuilder().setSlotCount(1).setTaskMemoryBytes(1 << 30).build(),
            new Environment(
                new EventTime(),
                machine,
                (_, listener) -> new HungExecutor(listener),
                machine,
                machine));
    core.startExecutors();
    var leader = new LeaderConnection();
    core.addConnection(leader, "");
    core.handleRegistered(leader, Registered.newBuilder().setEpoch(1).build());
    DefineJob job = Fixtures.createJob(1, 1).build();
    core.handleMessage(leader, CoordinatorMessage.newBuilder().setDefineJob(job).build());
    var start =
        StartAttempt.newBuilder().setAttempt(Fixtures.createAttempt(job, TaskKind.MAP, 0, 0));
    core.handleMessage(leader, CoordinatorMessage.newBuilder().setStartAttempt(start).build());

    for (int second = 0; second < 125; second++) {
      core.sendHeartbeat(1_000, 0, DiskActivity.getDefaultInstance());
      while (schedule.deliverEvent() || machine.advanceDiskQueue()) {}
    }

    assertThat(endedAttempts)
        .extracting(ended -> ended.getFailure().getCause())
        .containsExactly(FailureCause.WORKER_FAULT);
  }

  private final class HungExecutor implements ExecutorStarter.Handle {
    private final ExecutorStarter.Listener listener;

    HungExecutor(ExecutorStarter.Listener listener) {
      this.listener = listener;
    }

    @Override
    public void send(ExecutorCommand.Builder command) {
      throw new AssertionError("the executor is not ready");
    }

    @Override
    public void kill() {
      schedule.addEvent(() -> listener.handleExit(137, ""));
    }

    @Override
    public boolean isSuspended() {
      return false;
    }

    @Override
    public ByteString takeNativeOutput() {
      return ByteString.EMPTY;
    }
  }

  private final class LeaderConnection implements Connection {
    @Override
    public void send(WorkerMessage message) {
      if (message.hasAttemptEnded()) {
        endedAttempts.add(message.getAttemptEnded());
      }
    }

    @Override
    public void sendBulk(WorkerMessage message) {
      send(message);
    }

    @Override
    public void close() {}
  }
}
