package dev.millrace.coordinator.core.shuffle;

import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.protocol.message.AttemptId;

/** The file of a finished map attempt on one worker: the original, or a complete copy. */
public record MapOutputReplica(AttemptId id, Task task, OutputHolder holder, long byteCount) {
  public Worker getWorker() {
    return holder.getWorker();
  }
}
