package dev.millrace.coordinator.core.scheduler;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.state.ClusterState;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.WorkerView;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.CopyEnded;
import dev.millrace.protocol.message.Heartbeat;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.LocationRequest;
import dev.millrace.protocol.message.OutputLost;
import dev.millrace.protocol.message.Ping;
import dev.millrace.protocol.message.RemoveJob;
import dev.millrace.protocol.message.WorkerMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entry point of this package: it routes worker messages and ticks to the policies. */
public final class Scheduler {
  /** What remains of a job's scheduling state after its end. */
  public record RemovedJob(JobActivity activity, FinalTimeline timeline) {}

  /** The interval of the work that visits every active job. */
  private static final long SWEEP_INTERVAL_MILLIS = 60;

  private final ClusterState state;
  private final Outbox outbox;
  private final LogicalClock clock;
  private final Map<JobKey, Job> jobs = new LinkedHashMap<>();
  private final WorkerPool workers;
  private final LivenessMonitor liveness;
  private final JobQueue queue;
  private final AttemptTracker attempts;
  private final OutputTracker outputs;
  private final RetryPolicy retries;
  private final WinnerSelector winners;
  private final WorkerMembership membership;
  private final FetchFailureJudge fetchFailures;
  private final Speculator speculator;
  private final FailoverGrace grace;
  private final TaskAssigner assigner;
  private long jobCount;
  private long lastSweepMillis;
  private boolean passDue;
  private boolean exhaustivePassDue;

  public Scheduler(CoreConfig config, ClusterState state, Outbox outbox, LogicalClock clock) {
    this.state = state;
    this.outbox = outbox;
    this.clock = clock;
    workers = new WorkerPool(outbox, clock);
    liveness = new LivenessMonitor(config, clock, workers);
    queue = new JobQueue(clock, workers);
    attempts = new AttemptTracker(state.getLeader().getEpoch(), outbox, clock, workers, queue);
    outputs = new OutputTracker(outbox, clock, workers, attempts);
    retries = new RetryPolicy(outbox, clock, workers, attempts);
    winners = new WinnerSelector(outbox, attempts, outputs, retries);
    membership =
        new WorkerMembership(state, outbox, jobs, workers, liveness, attempts, outputs, winners);
    fetchFailures = new FetchFailureJudge(clock, workers, attempts, outputs);
    speculator = new Speculator(clock, workers, liveness, attempts, outputs);
    grace = new FailoverGrace(config, clock, attempts, queue);
    assigner = new TaskAssigner(clock, workers, queue, attempts);
  }

  /** Adds a job that is new, or {@code recovered} from the log of a previous leader. */
  public void addJob(JobLedger ledger, JobListener listener, boolean recovered) {
    Job job = new Job(ledger, listener, jobCount++);
    jobs.put(ledger.getKey(), job);
    passDue = true;
    job.possiblySharedMillis = clock.getActiveMillis();
    if (recovered) {
      grace.holdJob(job);
    }
    // The largest splits go first, so that the last wave is short.
    List<Task> tasks = new ArrayList<>(job.maps.tasks);
    tasks.sort(Comparator.comparingLong(task -> -task.inputBytes));
    tasks.addAll(job.reduces.tasks);
    for (Task task : tasks) {
      task.nextReason = task.hasWinner() ? AttemptReason.RERUN : AttemptReason.FIRST;
      attempts.refreshTask(task);
    }
  }

  /** Stops a job's attempts and deletes its files on all connected workers. */
  public RemovedJob removeJob(JobKey key) {
    Job job = requireNonNull(jobs.remove(key));
    SequencedSet<Long> connectionIds =
        new LinkedHashSet<>(); // Workers with a slot to free go first.
    for (Stage stage : List.of(job.maps, job.reduces)) {
      stage.running.forEach(attempt -> connectionIds.add(attempt.worker.connectionId));
      List.copyOf(stage.running)
          .forEach(
              attempt -> attempts.endAttempt(attempt, AttemptState.CANCELLED, "The job ended"));
    }
    for (Participant participant : job.participants.values()) {
      participant.worker.participants.remove(participant);
      workers.endFindings(participant);
      connectionIds.add(participant.worker.connectionId);
    }
    outbox.broadcastMessage(
        connectionIds.iterator(),
        CoordinatorMessage.newBuilder().setRemoveJob(RemoveJob.newBuilder().setJob(key)).build());
    grace.removeJob(job);
    queue.removeJob(job);
    passDue = true;
    return new RemovedJob(
        JobExplainer.describeJob(job, workers, clock.getActiveMillis()),
        job.timeline.toFinalTimeline(clock));
  }

  /** Revokes the winners whose files storage has lost. */
  public void rerunOutputTasks(JobKey key, List<Integer> taskIndexes) {
    winners.revokeWinners(getJob(key), taskIndexes, "Storage lost the output file");
    passDue = true;
  }

  public void onPriorityChanged(JobKey key) {
    queue.markChanged(getJob(key));
    passDue = true;
  }

  public void onDrainChanged(String workerId) {
    Worker worker = workers.findById(workerId);
    if (worker != null) {
      worker.draining = state.isDraining(workerId);
      workers.reindexHealth(worker);
      passDue = true;
    }
  }

  public void onMessage(long connectionId, WorkerMessage message) {
    passDue |= !message.hasHeartbeat();
    Worker worker = workers.findByConnection(connectionId);
    if (worker == null) {
      // Other messages were in flight when this leader closed the connection.
      Worker admitted =
          message.hasRegister()
              ? membership.registerWorker(
                  connectionId, message.getRegister(), clock.getActiveMillis())
              : null;
      if (admitted != null) {
        grace.onRegistration(admitted);
      }
      return;
    }
    liveness.onMessage(worker);
    switch (message.getBodyCase()) {
      case HEARTBEAT -> onHeartbeat(worker, message.getHeartbeat());
      case ATTEMPT_ENDED -> onAttemptEnded(worker, message.getAttemptEnded());
      case FETCH_FAILED -> fetchFailures.onFetchFailed(worker, message.getFetchFailed());
      case OUTPUT_LOST -> onOutputLost(worker, message.getOutputLost());
      case COPY_ENDED -> onCopyEnded(worker, message.getCopyEnded());
      case LOCATION_REQUEST -> onLocationRequest(worker, message.getLocationRequest());
      // A repeated registration is stale, and the server handles artifacts and task logs.
      case REGISTER,
          INVENTORY_PART,
          ARTIFACT_REQUEST,
          CREDENTIAL_REQUEST,
          TASK_LOG,
          BODY_NOT_SET -> {}
    }
  }

  /** A closed connection almost always means a dead process, so recovery starts at once. */
  public void onConnectionClosed(long connectionId) {
    Worker worker = workers.findByConnection(connectionId);
    if (worker != null) {
      membership.removeWorker(worker, "its connection closed");
      passDue = true;
    }
  }

  public void onTick() {
    long nowMillis = clock.getActiveMillis();
    liveness.checkWorkers(
        worker -> membership.disconnectWorker(worker, "its heartbeats timed out"));
    workers.expireProblems();
    jobs.values().forEach(job -> job.locations.broadcastChanges(outbox, nowMillis, false));
    passDue = true;
    if (nowMillis - lastSweepMillis >= SWEEP_INTERVAL_MILLIS) {
      lastSweepMillis = nowMillis;
      exhaustivePassDue = true;
      grace.releaseJobs();
      liveness.getSilentOutliers().forEach(speculator::onSilence);
      speculator.relocateOutputsOfSlowWorkers();
      for (String host : workers.hosts.takeDegradedHosts()) {
        jobs.values()
            .forEach(
                job ->
                    job.maps.pending.onHostDegraded(host, workers.hosts.healthyWorkers.getHosts()));
      }
      for (Job job : List.copyOf(jobs.values())) {
        if (job.reducersWaitingSinceMillis >= 0) {
          queue.markChanged(job); // The rank of waiting reducers depends on the time.
        }
        outputs.checkTransfers(job);
        retries.checkPathsShared(job);
      }
    }
  }

  /** Runs one scheduling pass for all events since the previous call. */
  public void assignTasks() {
    outputs.broadcastLastLocations();
    if (passDue) {
      assigner.runPass(exhaustivePassDue);
      passDue = false;
      exhaustivePassDue = false;
    }
  }

  public JobActivity describeJob(JobKey key) {
    return JobExplainer.describeJob(getJob(key), workers, clock.getActiveMillis());
  }

  public List<AttemptView> buildTimeline(JobKey key) {
    return getJob(key).timeline.listAttempts();
  }

  public List<WorkerView> listWorkers() {
    return Stream.concat(
            workers.getWorkers().stream().map(WorkerViews::describeWorker),
            membership.getLostWorkers().values().stream())
        .sorted(Comparator.comparing(WorkerView::id))
        .toList();
  }

  public @Nullable WorkerView findWorker(String workerId) {
    Worker worker = workers.findById(workerId);
    return worker != null
        ? WorkerViews.describeWorker(worker)
        : membership.getLostWorkers().get(workerId);
  }

  public ClusterActivity describeCluster() {
    int busySlots =
        workers.getWorkers().stream()
            .mapToInt(worker -> Math.min(worker.attempts.size(), worker.slotCount))
            .sum();
    long pendingTasks =
        jobs.values().stream()
            .mapToLong(job -> job.maps.pending.size() + job.reduces.pending.size())
            .sum();
    return new ClusterActivity(
        workers.getWorkerCount(),
        workers.getSuspectCount(),
        workers.getSlotCount(),
        busySlots,
        pendingTasks,
        membership.getLostCount(),
        fetchFailures.getReportCount(),
        attempts.clusterTally.toView());
  }

  private Job getJob(JobKey key) {
    return requireNonNull(jobs.get(key));
  }

  private void onHeartbeat(Worker worker, Heartbeat heartbeat) {
    worker.freeDiskBytes = heartbeat.getFreeDiskBytes();
    if (heartbeat.hasHostCpuTimes()) {
      workers.recordCpuTimes(worker, heartbeat.getHostCpuTimes());
    }
    outbox.sendMessage(
        worker.connectionId,
        CoordinatorMessage.newBuilder()
            .setPing(
                Ping.newBuilder()
                    .setHeartbeatIntervalMillis(liveness.getHeartbeatIntervalMillis(worker))));
    for (AttemptProgress report : heartbeat.getAttemptsList()) {
      Attempt attempt = worker.findAttempt(report.getAttempt());
      if (attempt != null && attempt.isRunning()) {
        speculator.onProgress(attempt, report);
      }
    }
    assigner.unblockQueuedMaps(worker);
    // Heartbeats omit attempts that are queued, behind a slow attempt or a starting executor.
    for (Attempt attempt : worker.attempts) {
      if (attempt.isRunning() && attempt.isStarting()) {
        speculator.onProgress(attempt, AttemptProgress.getDefaultInstance());
      }
    }
  }

  private void onAttemptEnded(Worker worker, AttemptEnded ended) {
    Attempt attempt = worker.findAttempt(ended.getAttempt());
    if (attempt == null) {
      return;
    }
    attempts.releaseSlot(attempt);
    if (!attempt.isRunning()) {
      return;
    }
    if (!ended.hasResult()) {
      retries.onFailure(attempt, ended.getFailure());
      return;
    }
    retries.onSuccess(attempt);
    assigner.onSuccess(attempt);
    speculator.onSuccess(attempt, ended);
    winners.onSuccess(attempt, ended.getResult());
  }

  private void onOutputLost(Worker worker, OutputLost lost) {
    Task task = membership.findTask(lost.getAttempt());
    if (task != null && outputs.onOutputLost(task, worker, lost)) {
      workers.reportProblem(worker, Worker.Problem.FAULTY);
    }
  }

  private void onCopyEnded(Worker worker, CopyEnded ended) {
    Task task = membership.findTask(ended.getAttempt());
    if (task != null) {
      outputs.onCopyEnded(task, worker, ended);
    }
  }

  private void onLocationRequest(Worker worker, LocationRequest request) {
    Job job = jobs.get(request.getJob());
    if (job != null) {
      job.locations.answerRequest(outbox, attempts.joinJob(job, worker), request);
    }
  }
}
