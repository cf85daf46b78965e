package dev.millrace.worker.core;

import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.GroupMember;
import java.util.function.Consumer;
import static org.assertj.core.api.Assertions.assertThat;
import org.jspecify.annotations.Nullable;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.TransferTotal;
import dev.millrace.protocol.message.AttemptResult;
import java.util.ArrayList;
import java.util.List;
import dev.millrace.protocol.message.ExecutorCommand;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.JobCredentials;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.ArtifactRequest;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.CancelAttempt;
import dev.millrace.worker.Fixtures;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.DiskActivity;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.PartitionGroups;
import dev.millrace.protocol.message.LocationHint;
import dev.millrace.protocol.message.AttemptId;
import com.google.protobuf.ByteString;
import dev.millrace.storage.identity.OsAccount;
import dev.millrace.protocol.message.Heartbeat;
import dev.millrace.worker.disk.JobPaths;
import java.nio.file.Path;
import dev.millrace.protocol.message.CopyOutput;
import org.junit.jupiter.api.BeforeEach;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.protocol.message.JobKey;
import java.util.Objects;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.AttemptEnded;
import org.junit.jupiter.api.Test;
import dev.millrace.protocol.message.Ping;
import dev.millrace.protocol.message.Registered;

final class ExecutorStartTest {
  private final EventSchedule schedule = new EventSchedule(0);
  private final SimulatedMachine machine = new SimulatedMachine(schedule, false, false);
  private final List<AttemptEnded> endedAttempts = new ArrayList<>();

  @Test
  void executorThatNeverBecomesReadyFailsTheAttempt() {
    schedule.stopFaults();
    var core = new WorkerCore(Register.newBuilder().setSlotCount(1).setTaskMemoryBytes(1 << 30).build(),
        new Environment(new EventTime(), machine, (_, listener) -> new HungExecutor(listener), machine, machine));
    core.startExecutors();
    var leader = new LeaderConnection();
    core.addConnection(leader, "");
    core.handleRegistered(leader, Registered.newBuilder().setEpoch(1).build());
    DefineJob job = Fixtures.createJob(1, 1).build();
    core.handleMessage(leader, CoordinatorMessage.newBuilder().setDefineJob(job).build());
    var start = StartAttempt.newBuilder().setAttempt(Fixtures.createAttempt(job, TaskKind.MAP, 0, 0));
    core.handleMessage(leader, CoordinatorMessage.newBuilder().setStartAttempt(start).build());

    for (int second = 0; second < 125; second++) {
      core.sendHeartbeat(1_000, 0, DiskActivity.getDefaultInstance());
      while (schedule.deliverEvent() || machine.advanceDiskQueue()) {}
    }

    assertThat(endedAttempts).extracting(ended -> ended.getFailure().getCause()).containsExactly(FailureCause.WORKER_FAULT);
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
