package dev.millrace.systemtests.workload;

import dev.millrace.systemtests.check.Checker;
import dev.millrace.systemtests.check.Violation;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.ClusterClient;
import dev.millrace.systemtests.history.History;
import dev.millrace.systemtests.history.HistoryEvent.JobSubmitted;
import dev.millrace.systemtests.history.HistoryEvent.TaskExecuted;
import dev.millrace.systemtests.probe.Execution;
import dev.millrace.systemtests.probe.ProbeServer;
import dev.millrace.systemtests.support.Gates;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;

/** Runs jobs on any cluster, and records their history in {@code history.jsonl}. */
public final class Workload implements AutoCloseable {
  private static final Duration ENDED_JOB_POLL_INTERVAL = Duration.ofMillis(20);

  private final String runId = UUID.randomUUID().toString().substring(0, 6);
  private final ClusterClient client;
  private final SharedStorage storage;
  private final History history;
  private final ProbeServer probe;
  private final JobPreparer preparer;
  private final List<JobRun> runs = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  /**
   * Creates a workload whose inputs and outputs lie in a new directory under {@code baseUri}.
   *
   * @param probeHost this machine's name or address, as workers reach it
   * @param maxTaskDelayMillis the limit of the random delay at each task's start and end
   */
  public Workload(
      ClusterClient client,
      String baseUri,
      Path localDirectory,
      String probeHost,
      int maxTaskDelayMillis)
      throws IOException {
    this.client = client;
    storage = new SharedStorage(baseUri + "/" + runId);
    history = new History(Files.createDirectories(localDirectory).resolve("history.jsonl"));
    preparer = new JobPreparer(storage, localDirectory.resolve("programs"));
    probe =
        new ProbeServer(
            probeHost,
            maxTaskDelayMillis,
            execution -> history.append(new TaskExecuted(execution.jobId(), execution)));
    Thread.startVirtualThread(this::watchAllOutputs);
  }

  public History getHistory() {
    return history;
  }

  public SharedStorage getStorage() {
    return storage;
  }

  /** Returns the gates through which user code passes at the start and the end of each task. */
  public Gates<Execution> getTaskGates() {
    return probe.getGates();
  }

  public List<JobRun> listRuns() {
    return List.copyOf(runs);
  }

  public PreparedJob prepareJob(JobTemplate template) throws IOException {
    return preparer.prepareJob(template);
  }

  /** Starts a client for {@code job}, with additional {@code options} of {@code millrace run}. */
  public synchronized JobRun startJob(PreparedJob job, Object... options) {
    String kindName = job.template().kind().name().toLowerCase(Locale.ROOT).replace('_', '-');
    String jobId = runId + "-" + runs.size() + "-" + kindName;
    String outputDirectory = "output/" + jobId;
    List<String> arguments =
        Cli.flattenArguments(
            job.arguments(),
            List.of(options),
            List.of("--job-id", jobId, "--output", storage.resolveUri(outputDirectory)),
            List.of("--param", "probe=" + probe.getAddress(), "--param", "job=" + jobId),
            // Each rerun of a nondeterministic map spends one of its attempts.
            job.template().kind() == JobKind.STAMP_ATTEMPT
                ? List.of("--max-attempts", 100, "--verify", "off")
                : List.of());
    history.append(
        new JobSubmitted(
            jobId,
            arguments,
            job.template().reducerCount(),
            job.expectedOutput(),
            job.expectedCounters()));
    runs.add(
        new JobRun(
            jobId,
            arguments,
            client,
            history,
            new OutputWatcher(jobId, storage, outputDirectory, history)));
    return runs.getLast();
  }

  /** Returns the storage paths beside the output directories that belong to no job's output. */
  public List<String> listStagingDirectories() {
    try {
      Set<String> names =
          new TreeSet<>(storage.listDirectory("output").map(Map::keySet).orElse(Set.of()));
      runs.forEach(run -> names.remove(run.getId()));
      return names.stream().map(name -> "output/" + name).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits for every client, and then asks the cluster for each job's outcome once more. */
  public void awaitJobs() {
    runs.forEach(JobRun::awaitEnd);
    runs.forEach(JobRun::recordStatus);
  }

  /** Reads every output directory a last time and checks the history against every promise. */
  public List<Violation> checkPromises() {
    for (JobRun run : runs) {
      Polling.waitUntil(
          "the output of " + run.getId() + " is readable", run.getWatcher()::tryRecord);
    }
    return Checker.checkHistory(history);
  }

  /** Keeps watching after a job's end, when a stale attempt or leader could still write. */
  private void watchAllOutputs() {
    for (int i = 0; !closed; i++) {
      if (!runs.isEmpty()) {
        runs.get(i % runs.size()).getWatcher().recordIfChanged();
      }
      Polling.sleep(ENDED_JOB_POLL_INTERVAL);
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    try (storage) {
      probe.close();
    }
  }
}
