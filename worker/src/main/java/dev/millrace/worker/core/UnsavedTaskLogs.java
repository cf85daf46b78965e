package dev.millrace.worker.core;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.TaskLog;
import dev.millrace.protocol.message.WorkerMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The task logs that a leader may not have saved yet, which each registration sends again. */
final class UnsavedTaskLogs {
  private static final long MAX_BYTES = 256 << 10;

  /** A leader that still answers this long after a fragment was sent has saved it. */
  private static final long SAVE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(15);

  private record Entry(long sendNanos, WorkerMessage message) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private long sizeBytes;
  private long nextSequence;

  /** Retains a fragment, and returns the message that carries it. */
  WorkerMessage addFragment(AttemptId attempt, ByteString text, long nowNanos) {
    WorkerMessage message =
        WorkerMessage.newBuilder()
            .setTaskLog(
                TaskLog.newBuilder().setAttempt(attempt).setText(text).setSequence(nextSequence++))
            .build();
    entries.add(new Entry(nowNanos, message));
    sizeBytes += message.getSerializedSize();
    while (sizeBytes > MAX_BYTES) {
      removeOldest();
    }
    return message;
  }

  /** Drops the fragments that the leader, which answered at {@code nowNanos}, has saved. */
  void removeSaved(long nowNanos) {
    while (!entries.isEmpty() && nowNanos - entries.element().sendNanos() > SAVE_DELAY_NANOS) {
      removeOldest();
    }
  }

  List<WorkerMessage> listMessages() {
    return entries.stream().map(Entry::message).toList();
  }

  private void removeOldest() {
    sizeBytes -= entries.remove().message().getSerializedSize();
  }
}
