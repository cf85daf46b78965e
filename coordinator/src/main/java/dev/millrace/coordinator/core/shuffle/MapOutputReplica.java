package dev.millrace.coordinator.core.shuffle;

import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.protocol.message.AttemptId;
import org.jspecify.annotations.Nullable;

/** The file of a finished map attempt on one worker: the original, or a complete copy. */
public record MapOutputReplica(AttemptId id, Task task, OutputHolder holder, long byteCount) {
  public Worker getWorker() {
    return holder.getWorker();
  }

  boolean matches(AttemptId otherId, Worker worker) {
    return getWorker().equals(worker) && id.equals(otherId);
  }

  @Override
  public int hashCode() {
    return task.getIndex();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MapOutputReplica output
        && task.equals(output.task)
        && holder.equals(output.holder)
        && id.equals(output.id);
  }
}
