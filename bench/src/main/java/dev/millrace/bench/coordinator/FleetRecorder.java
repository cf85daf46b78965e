package dev.millrace.bench.coordinator;

import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.TaskKind;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What the simulated workers observe. Thread-safe. */
final class FleetRecorder {
  /** A map assignment, and the time since its worker reported the previous attempt's end. */
  record Assignment(long arrivalNanos, long delayNanos) {}

  private record TaskKey(long jobKey, TaskKind kind, int index) {
    TaskKey(AttemptId id) {
      this(id.getJob().getLow(), id.getKind(), id.getTaskIndex());
    }
  }

  final Queue<Assignment> assignments = new ConcurrentLinkedQueue<>();
  final Map<Integer, Long> firstAssignmentNanosByEpoch = new ConcurrentHashMap<>();
  final AtomicInteger startedCount = new AtomicInteger();

  /** Attempts of tasks that some worker had already finished. */
  final AtomicInteger rerunCount = new AtomicInteger();

  final LongAdder locationBytes = new LongAdder();
  final LongAdder totalBytes = new LongAdder();
  private final Set<TaskKey> finishedTasks = ConcurrentHashMap.newKeySet();

  void recordMessage(CoordinatorMessage message) {
    totalBytes.add(message.getSerializedSize());
    if (message.hasLocationDelta() || message.hasLocationHint()) {
      locationBytes.add(message.getSerializedSize());
    }
  }

  /** Records an assignment to a worker that has been idle since {@code idleNanos}, if ever busy. */
  void recordStart(AttemptId id, @Nullable Long idleNanos) {
    long nowNanos = System.nanoTime();
    startedCount.incrementAndGet();
    firstAssignmentNanosByEpoch.putIfAbsent(id.getEpoch(), nowNanos);
    if (finishedTasks.contains(new TaskKey(id))) {
      rerunCount.incrementAndGet();
    }
    if (idleNanos != null && id.getKind() == TaskKind.MAP && id.getNumber() == 0) {
      assignments.add(new Assignment(nowNanos, nowNanos - idleNanos));
    }
  }

  void recordSuccess(AttemptId id) {
    finishedTasks.add(new TaskKey(id));
  }

  int getFinishedCount() {
    return finishedTasks.size();
  }
}
