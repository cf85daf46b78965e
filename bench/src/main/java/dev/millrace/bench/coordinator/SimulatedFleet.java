package dev.millrace.bench.coordinator;

import dev.millrace.systemtests.support.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The simulated workers of one run, and their threads. */
final class SimulatedFleet implements AutoCloseable {
  private static final int TIMER_THREAD_COUNT = 2;

  final FleetRecorder recorder = new FleetRecorder();
  private final long meanTaskMillis;
  private final List<SocketWorker> workers = new ArrayList<>();
  private final ExecutorService receivers = Executors.newVirtualThreadPerTaskExecutor();
  private final ScheduledExecutorService fileTimers =
      Executors.newScheduledThreadPool(TIMER_THREAD_COUNT);
  private final ScheduledExecutorService timers =
      Executors.newScheduledThreadPool(TIMER_THREAD_COUNT);

  SimulatedFleet(long meanTaskMillis) {
    this.meanTaskMillis = meanTaskMillis;
  }

  /** Starts the workers and waits until all have registered. */
  void startWorkers(CoordinatorNodes nodes, int workerCount) {
    nodes.client.listJobs(); // Returns once a coordinator leads.
    for (int index = 0; index < workerCount; index++) {
      SocketWorker worker = new SocketWorker("worker-" + index, this);
      workers.add(worker);
      receivers.execute(() -> worker.runConnections(nodes));
    }
    Polling.waitUntil(
        "all workers have registered", () -> nodes.client.listWorkers().size() == workerCount);
  }

  /** Makes one busy worker lose its unfinished attempts, as a crash of its executor would. */
  void discardAttemptsOfOneWorker() {
    if (workers.stream().noneMatch(SocketWorker::discardAttempts)) {
      throw new IllegalStateException("No worker has an unfinished attempt");
    }
  }

  /** Returns a duration from a half to one and a half times the mean. */
  long drawTaskMillis() {
    return meanTaskMillis / 2 + 1 + ThreadLocalRandom.current().nextLong(meanTaskMillis);
  }

  void scheduleAction(long delayMillis, Runnable action) {
    var _ = timers.schedule(action, delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Schedules an action that writes a file, and must not hold up the other workers' timers. */
  void scheduleFileAction(long delayMillis, Runnable action) {
    var _ = fileTimers.schedule(action, delayMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    receivers.shutdownNow();
    receivers.close();
    timers.shutdownNow();
    fileTimers.shutdownNow();
  }
}
