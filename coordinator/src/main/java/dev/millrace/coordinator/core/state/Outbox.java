package dev.millrace.coordinator.core.state;

import dev.millrace.coordinator.core.event.Command;
import dev.millrace.coordinator.core.event.Effects;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.message.CoordinatorMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;

/** Collects a leader's log records and commands, and defers actions until records are durable. */
public final class Outbox {
  private static final int BROADCAST_MESSAGES_PER_TICK = 500;

  private record Deferred(long recordCount, Runnable action) {}

  private record Batch(long recordCount, long emitMillis) {}

  private final DurableState state;
  private final LogicalClock clock;
  private final Queue<Deferred> deferred = new ArrayDeque<>();
  private final Queue<Batch> unconfirmedBatches = new ArrayDeque<>();
  private List<LogRecord> records = new ArrayList<>();
  private List<Command> commands = new ArrayList<>();
  private long appendedCount;
  private long durableCount;

  public Outbox(DurableState state, LogicalClock clock) {
    this.state = state;
    this.clock = clock;
  }

  /** Applies a record to the durable state at once, and queues it for the log. */
  public void appendRecord(LogRecord.Builder builder) {
    LogRecord record = builder.build();
    state.applyRecord(record);
    records.add(record);
    appendedCount++;
  }

  /** Runs {@code action} once every record appended so far is durable, which may be now. */
  public void runWhenDurable(Runnable action) {
    if (durableCount == appendedCount && deferred.isEmpty()) {
      action.run();
    } else {
      deferred.add(new Deferred(appendedCount, action));
    }
  }

  /** Runs {@code action} after a new log write, which proves that no successor had taken over. */
  public void runWhenLeadershipConfirmed(Runnable action) {
    appendRecord(LogRecord.newBuilder().setLeaderElected(state.getLeader()));
    runWhenDurable(action);
  }

  public void onLogDurable(long recordCount) {
    durableCount = Math.max(durableCount, recordCount);
    while (!unconfirmedBatches.isEmpty()
        && unconfirmedBatches.element().recordCount() <= durableCount) {
      unconfirmedBatches.remove();
    }
    while (!deferred.isEmpty() && deferred.element().recordCount() <= durableCount) {
      deferred.remove().action().run();
    }
  }

  /** Returns the age of the oldest record that is not durable yet, or 0. */
  public long getLogStallMillis() {
    Batch oldest = unconfirmedBatches.peek();
    return oldest == null ? 0 : clock.getActiveMillis() - oldest.emitMillis();
  }

  public void emitCommand(Command command) {
    commands.add(command);
  }

  public void sendMessage(long connectionId, CoordinatorMessage.Builder message) {
    sendMessage(connectionId, message.build());
  }

  /** A successor resumes a job whose end is not durable, so its workers must keep its files. */
  private void sendMessage(long connectionId, CoordinatorMessage message) {
    Command send = new Command.Send(connectionId, message);
    if (message.hasRemoveJob()) {
      runWhenDurable(() -> emitCommand(send));
    } else {
      emitCommand(send);
    }
  }

  /** Spreads a large broadcast over several ticks, so that assignments do not queue behind it. */
  public void broadcastMessage(Iterator<Long> connectionIds, CoordinatorMessage message) {
    for (int count = 0; count < BROADCAST_MESSAGES_PER_TICK && connectionIds.hasNext(); count++) {
      sendMessage(connectionIds.next(), message);
    }
    if (connectionIds.hasNext()) {
      clock.scheduleTimer(1, () -> broadcastMessage(connectionIds, message));
    }
  }

  public void sendReply(long requestId, Object value) {
    emitCommand(new Command.Reply(requestId, value));
  }

  public void logInfo(String message) {
    emitCommand(new Command.LogDiagnostic(false, message));
  }

  public void logWarning(String message) {
    emitCommand(new Command.LogDiagnostic(true, message));
  }

  /** Returns whether the first record, which claims this leader's epoch, is durable. */
  public boolean isEpochDurable() {
    return durableCount > 0;
  }

  /** Returns no command until the epoch is durable. */
  public Effects takeEffects() {
    List<LogRecord> takenRecords = List.of();
    if (!records.isEmpty()) {
      unconfirmedBatches.add(new Batch(appendedCount, clock.getActiveMillis()));
      takenRecords = records;
      records = new ArrayList<>();
    }
    List<Command> takenCommands = List.of();
    if (isEpochDurable() && !commands.isEmpty()) {
      takenCommands = commands;
      commands = new ArrayList<>();
    }
    return new Effects(takenRecords, takenCommands);
  }
}
