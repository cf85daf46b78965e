package dev.millrace.coordinator.core.shuffle;

import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.state.Outbox;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One job's part of the catalog. */
final class JobShuffleState {
  private final Job job;
  private final LocationLog locations;
  private final OutputCopier copier;
  private final Map<Worker, OutputHolder> holders = new HashMap<>();

  /** The output that reducers fetch, by map index. */
  private final @Nullable MapOutputReplica[] outputs;

  private final Map<Task, Long> lossMillisByMap = new HashMap<>();

  JobShuffleState(Job job, Outbox outbox, OutputCopier copier) {
    this.job = job;
    this.copier = copier;
    locations = new LocationLog(outbox, job.getLedger().getKey(), job.getReduces().getTaskCount());
    outputs = new MapOutputReplica[job.getMaps().getTaskCount()];
  }

  Job getJob() {
    return job;
  }

  LocationLog getLocations() {
    return locations;
  }

  OutputCopier getCopier() {
    return copier;
  }

  @Nullable OutputHolder findHolder(Worker worker) {
    return holders.get(worker);
  }

  OutputHolder addHolder(Worker worker) {
    OutputHolder holder = new OutputHolder(this, worker);
    holders.put(worker, holder);
    copier.addHolder(holder);
    return holder;
  }

  void removeHolder(OutputHolder holder) {
    holders.remove(holder.getWorker());
  }

  @Nullable MapOutputReplica findOutput(Task task) {
    return task.getStage().isMap() ? outputs[task.getIndex()] : null;
  }

  void addOutput(MapOutputReplica output) {
    outputs[output.task().getIndex()] = output;
    output.holder().addOutput(output);
    locations.appendLocation(output);
  }

  void removeOutput(MapOutputReplica output) {
    copier.discardCopy(output);
    outputs[output.task().getIndex()] = null;
    output.holder().removeOutput(output);
  }

  void recordLoss(MapOutputReplica output, long nowMillis) {
    locations.appendLoss(output);
    lossMillisByMap.put(output.task(), nowMillis);
  }

  long getLossMillis(Task map) {
    return lossMillisByMap.getOrDefault(map, 0L);
  }
}
