package dev.millrace.coordinator.server;

import dev.millrace.coordinator.core.event.Command;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.ProgramChecksums;
import dev.millrace.protocol.message.ProgramQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Asks the workers for the checksums of installed programs. Thread-safe. */
final class ProgramQueries {
  /** Below a client's first response timeout. */
  private static final long TIMEOUT_MILLIS = 4_000;

  private final WorkerConnections connections;
  private final Set<Long> registeredConnectionIds;
  private final AtomicLong lastQueryId = new AtomicLong();
  private final Map<Long, BlockingQueue<ProgramChecksums>> answersByQueryId =
      new ConcurrentHashMap<>();

  /** {@code registeredConnectionIds} is a live view that any thread may read. */
  ProgramQueries(WorkerConnections connections, Set<Long> registeredConnectionIds) {
    this.connections = connections;
    this.registeredConnectionIds = registeredConnectionIds;
  }

  /** Returns the answers that arrive within the timeout. */
  List<ProgramChecksums> queryWorkers(ProgramQuery query) {
    long queryId = lastQueryId.incrementAndGet();
    CoordinatorMessage message =
        CoordinatorMessage.newBuilder()
            .setProgramQuery(query.toBuilder().setQueryId(queryId))
            .build();
    List<Command> commands =
        registeredConnectionIds.stream().<Command>map(id -> new Command.Send(id, message)).toList();
    BlockingQueue<ProgramChecksums> queue = new LinkedBlockingQueue<>();
    List<ProgramChecksums> answers = new ArrayList<>();
    answersByQueryId.put(queryId, queue);
    try {
      connections.dispatchCommands(commands);
      long deadlineMillis = MonotonicClock.getMillis() + TIMEOUT_MILLIS;
      while (answers.size() < commands.size()) {
        ProgramChecksums answer =
            queue.poll(deadlineMillis - MonotonicClock.getMillis(), TimeUnit.MILLISECONDS);
        if (answer == null) {
          break;
        }
        answers.add(answer);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      answersByQueryId.remove(queryId);
    }
    return answers;
  }

  void acceptAnswer(ProgramChecksums answer) {
    BlockingQueue<ProgramChecksums> queue = answersByQueryId.get(answer.getQueryId());
    if (queue != null) {
      queue.add(answer);
    }
  }
}
