package dev.millrace.systemtests.workload;

import dev.millrace.systemtests.support.Polling;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Concurrent clients that each run one seeded job after another, and cancel a few. */
public final class RandomClients {
  private static final double CANCEL_PROBABILITY = 0.05;
  private static final int MAX_CANCEL_DELAY_MILLIS = 3_000;
  private static final double BACKUPS_OFF_PROBABILITY = 0.2;

  private final Workload workload;
  private final List<PreparedJob> jobs;
  private final long seed;
  private final int jobCount;
  private final AtomicInteger nextJobIndex = new AtomicInteger();
  private final List<CompletableFuture<Void>> clients;
  private volatile boolean stopped;

  /** Starts clients that run {@code jobCount} jobs in total, taking {@code jobs} in rotation. */
  public RandomClients(
      Workload workload, List<PreparedJob> jobs, long seed, int clientCount, int jobCount) {
    this.workload = workload;
    this.jobs = jobs;
    this.seed = seed;
    this.jobCount = jobCount;
    clients =
        Stream.generate(() -> CompletableFuture.runAsync(this::runJobs, Thread::startVirtualThread))
            .limit(clientCount)
            .toList();
  }

  private void runJobs() {
    for (int index = nextJobIndex.getAndIncrement();
        index < jobCount && !stopped;
        index = nextJobIndex.getAndIncrement()) {
      SplittableRandom random = new SplittableRandom(seed * 1_000_003 + index);
      JobRun run =
          workload.startJob(
              jobs.get(index % jobs.size()),
              List.of("--priority", random.nextInt(3, 6)),
              List.of("--backups", random.nextDouble() < BACKUPS_OFF_PROBABILITY ? "off" : "on"));
      if (random.nextDouble() < CANCEL_PROBABILITY) {
        Polling.sleep(Duration.ofMillis(random.nextInt(MAX_CANCEL_DELAY_MILLIS)));
        run.requestCancel();
      }
      run.awaitEnd();
    }
  }

  public boolean hasEnded() {
    return clients.stream().allMatch(CompletableFuture::isDone);
  }

  /** Lets the running jobs finish, and starts no more. */
  public void stopSubmitting() {
    stopped = true;
  }

  public void awaitEnd() {
    clients.forEach(CompletableFuture::join);
  }
}
