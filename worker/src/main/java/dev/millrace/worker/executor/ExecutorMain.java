package dev.millrace.worker.executor;

import dev.millrace.protocol.BuildId;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.ExecutorCommand;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.ExecutorSettings;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.RunAttempt;
import dev.millrace.protocol.transport.Frames;
import dev.millrace.protocol.transport.MessageSender;
import dev.millrace.worker.process.BoundedOutput;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.PrintStream;
import java.net.ProtocolException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Connects to the worker's socket, whose path is the only argument, and handles its commands. */
public final class ExecutorMain {
  private static final int TASK_OUTPUT_PART_BYTES = 32 << 10;

  private ExecutorMain() {}

  public static void main(String[] arguments) {
    PrintStream nativeError = System.err;
    try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(arguments[0]))) {
      ExecutorTraining.runIfRequested();
      BoundedOutput taskOutput = new BoundedOutput(TASK_OUTPUT_PART_BYTES);
      MessageSender<ExecutorReport> reports =
          MessageSender.start(Channels.newOutputStream(channel), channel);
      handleCommands(
          new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel))),
          reports,
          taskOutput);
    } catch (EOFException e) {
      Runtime.getRuntime().halt(0);
    } catch (IOException | RuntimeException | Error e) {
      e.printStackTrace(nativeError);
    } finally {
      Runtime.getRuntime().halt(1); // Waits for no thread or shutdown hook of user code.
    }
  }

  private static void handleCommands(
      DataInputStream input, MessageSender<ExecutorReport> reports, BoundedOutput taskOutput)
      throws IOException {
    ExecutorSettings settings = readCommand(input).getSettings();
    if (!settings.getBuildId().equals(BuildId.CURRENT)) {
      throw new ProtocolException(
          "another build has replaced the worker's jars; restart the worker");
    }
    ExecutorIdentity identity = new ExecutorIdentity(settings.getIsolatesUsers());
    TaskThread taskThread = new TaskThread(settings, identity, reports, taskOutput);
    taskThread.start();
    reports.send(ExecutorReport.newBuilder().setReady(true).build());
    Map<JobKey, ExecutorJob> jobs = new HashMap<>();
    Function<JobKey, ExecutorJob> getJob = key -> Objects.requireNonNull(jobs.get(key));
    while (true) {
      ExecutorCommand command = readCommand(input);
      switch (command.getBodyCase()) {
        case BECOME_USER -> taskThread.becomeUser(command.getBecomeUser());
        case DEFINE_JOB -> {
          DefineJob definition = command.getDefineJob();
          identity.requireOwnJob(definition);
          jobs.put(definition.getJob(), new ExecutorJob(definition, settings));
        }
        case RELEASE_MEMORY -> taskThread.submitMemoryRelease();
        case RUN_ATTEMPT -> {
          RunAttempt run = command.getRunAttempt();
          identity.setStorageTokens(run.getStorageTokens());
          taskThread.submitAttempt(getJob.apply(run.getStart().getAttempt().getJob()), run);
        }
        case STORAGE_TOKENS -> identity.setStorageTokens(command.getStorageTokens());
        case CANCEL_ATTEMPT -> taskThread.cancelAttempt(command.getCancelAttempt());
        case CHANGE_REPLICA_HOSTS -> taskThread.changeReplicaHosts(command.getChangeReplicaHosts());
        case LOCATION_DELTA ->
            getJob
                .apply(command.getLocationDelta().getJob())
                .locations
                .applyDelta(command.getLocationDelta());
        case RESET_LOCATIONS -> getJob.apply(command.getResetLocations()).locations.resetList();
        case REMOVE_JOB ->
            taskThread.submitRemoval(Objects.requireNonNull(jobs.remove(command.getRemoveJob())));
        case SETTINGS, BODY_NOT_SET ->
            throw new ProtocolException("unexpected command " + command.getBodyCase());
      }
    }
  }

  private static ExecutorCommand readCommand(DataInputStream input) throws IOException {
    return Frames.readFrame(input, ExecutorCommand.parser(), Frames.MAX_FRAME_BYTES);
  }
}
