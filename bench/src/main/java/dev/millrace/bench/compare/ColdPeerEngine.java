package dev.millrace.bench.compare;

import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.util.List;

/** Starts a peer for each job, and times it from process start to the end of that job. */
final class ColdPeerEngine implements Engine {
  interface Starter {
    Engine startEngine() throws IOException;
  }

  private final String name;
  private final Starter starter;
  private volatile List<ProcessHandle> processes = List.of();

  ColdPeerEngine(String name, Starter starter) {
    this.name = name;
    this.starter = starter;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public boolean preservesValueOrder() {
    return false;
  }

  @Override
  public double runJob(StoragePath output) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Engine engine = starter.startEngine();
    try {
      processes = engine.getProcesses();
      engine.runJob(output);
      return (System.nanoTime() - startNanos) / 1e9;
    } finally {
      engine.stopProcesses();
    }
  }

  @Override
  public List<ProcessHandle> getProcesses() {
    return processes;
  }
}
