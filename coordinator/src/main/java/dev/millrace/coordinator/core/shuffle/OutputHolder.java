package dev.millrace.coordinator.core.shuffle;

import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Job;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The map outputs of one job that one worker serves. */
public final class OutputHolder {
  private final Job job;
  private final Worker worker;
  private final Set<MapOutputReplica> outputs = new LinkedHashSet<>();
  final OutputCopier.Source transfers = new OutputCopier.Source();

  /** Is never cleared, so that outputs cannot move back and forth between two busy workers. */
  private boolean wasBacklogged;

  OutputHolder(Job job, Worker worker) {
    this.job = job;
    this.worker = worker;
  }

  public Worker getWorker() {
    return worker;
  }

  public long getStoredBytes() {
    return outputs.stream().mapToLong(MapOutputReplica::byteCount).sum();
  }

  public Job getJob() {
    return job;
  }

  /** Lists the outputs that reducers are told to fetch from this worker. */
  public List<MapOutputReplica> listOutputs() {
    return List.copyOf(outputs);
  }

  public int getOutputCount() {
    return outputs.size();
  }

  public boolean wasBacklogged() {
    return wasBacklogged;
  }

  public void markBacklogged() {
    wasBacklogged = true;
  }

  void addOutput(MapOutputReplica output) {
    outputs.add(output);
  }

  void removeOutput(MapOutputReplica output) {
    outputs.remove(output);
  }
}
