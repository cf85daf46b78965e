package dev.millrace.coordinator.core.shuffle;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Fault;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.ExtraWorkGate;
import dev.millrace.coordinator.core.graph.GraphListener;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.JobWorker;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CopyEnded;
import dev.millrace.protocol.message.LocationRequest;
import dev.millrace.protocol.message.OutputLost;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tracks which worker serves each map's output, and tells the reducers. */
public final class MapOutputTracker implements GraphListener {
  /** Reducers stop deferring small fetches once at most one map in this many is awaited. */
  private static final int EAGER_FETCH_DIVISOR = 20;

  private final class JobOutputs {
    private final LocationLog locations;
    private final OutputCopier copier;
    private final Map<Worker, OutputHolder> holders = new HashMap<>();
    private final Map<Task, Long> lossMillisByMap = new HashMap<>();

    /** The output that reducers fetch, by map index. */
    private final @Nullable MapOutputReplica[] published;

    private JobOutputs(Job job) {
      locations = new LocationLog(job.getLedger().getKey(), job.getReduces().getTaskCount());
      copier = new OutputCopier(job, cluster, gate, graph);
      published = new MapOutputReplica[job.getMaps().getTaskCount()];
    }
  }

  private final LogicalClock clock;
  private final Cluster cluster;
  private final ExtraWorkGate gate;
  private final TaskGraph graph;
  private final Map<Job, JobOutputs> outputsByJob = new LinkedHashMap<>();

  /** The jobs whose last awaited output has arrived since the previous broadcast. */
  private final Set<JobOutputs> completedJobs = new LinkedHashSet<>();

  public MapOutputTracker(
      LogicalClock clock, Cluster cluster, ExtraWorkGate gate, TaskGraph graph) {
    this.clock = clock;
    this.cluster = cluster;
    this.gate = gate;
    this.graph = graph;
  }

  public void addJob(Job job) {
    outputsByJob.put(job, new JobOutputs(job));
  }

  public void removeJob(Job job) {
    completedJobs.remove(outputsByJob.remove(job));
  }

  @Override
  public void onWorkerJoined(JobWorker jobWorker) {
    OutputHolder holder = new OutputHolder(jobWorker.getJob(), jobWorker.getWorker());
    getOutputs(holder.getJob()).holders.put(holder.getWorker(), holder);
    getOutputs(holder.getJob()).copier.addHolder(holder);
  }

  @Override
  public void onFetchingChanged(Attempt reducer, boolean isFetching) {
    getOutputs(reducer.getJob()).locations.onFetchingChanged(reducer.getWorker(), isFetching);
  }

  public @Nullable OutputHolder findHolder(Job job, Worker worker) {
    return getOutputs(job).holders.get(worker);
  }

  /** Lists what the worker serves for each of its jobs. */
  public List<OutputHolder> listHolders(Worker worker) {
    return graph.listJobWorkers(worker).stream()
        .map(jobWorker -> requireNonNull(findHolder(jobWorker.getJob(), worker)))
        .toList();
  }

  /** Lists what each of the job's workers serves. */
  public List<OutputHolder> listHolders(Job job) {
    return job.getJobWorkers().stream()
        .map(jobWorker -> requireNonNull(findHolder(job, jobWorker.getWorker())))
        .toList();
  }

  public long sumCopiedBytes(Job job) {
    return getOutputs(job).copier.sumCopiedBytes();
  }

  /** Deletes the copies of the job's outputs, and makes no more. */
  public void stopCopying(Job job) {
    getOutputs(job).copier.stopCopying();
  }

  private @Nullable MapOutputReplica findOutput(Task task) {
    return task.getStage().isMap() ? getOutputs(task.getJob()).published[task.getIndex()] : null;
  }

  /** Returns the output of an attempt, if that is the one that reducers fetch. */
  public @Nullable MapOutputReplica findOutput(AttemptId id) {
    Task task = graph.findTask(id);
    MapOutputReplica output = task == null ? null : findOutput(task);
    return output != null && output.id().equals(id) ? output : null;
  }

  /** Returns when a map's output was last withdrawn without a replacement, or 0. */
  public long getLossMillis(Task map) {
    return getOutputs(map.getJob()).lossMillisByMap.getOrDefault(map, 0L);
  }

  /** Returns the number of workers that run a fetching reducer of the job. */
  public int countFetchingWorkers(Job job) {
    return getOutputs(job).locations.getSubscriberCount();
  }

  /** Directs reducers to a successful attempt that has the winner's digest, and has it copied. */
  public void publishOutput(Attempt attempt, long byteCount) {
    MapOutputReplica output =
        createOutput(attempt.getId(), attempt.getTask(), attempt.getWorker(), byteCount);
    attachOutput(
        output,
        "The map ran again on worker "
            + attempt.getWorker().getId()
            + ", because this worker is slow or unreachable");
    getCopier(output.task()).requestCopy(output);
  }

  /** Adopts an output from a registration: as the one to fetch, or else as its copy. */
  public void restoreOutput(Task task, Worker worker, AttemptEnded ended) {
    MapOutputReplica output =
        createOutput(ended.getAttempt(), task, worker, ended.getResult().getMap().getStoredBytes());
    MapOutputReplica current = findOutput(task);
    if (current == null || task.needsResult()) {
      String message = "Worker " + worker.getId() + " returned with the output";
      attachOutput(output, message); // Its copy is probably about to be registered too.
      findProducer(output).ifPresent(Attempt::markOutputRestored);
      graph.cancelAttempts(task.getRunning(), message);
    } else if (!current.id().equals(output.id())
        || !getCopier(task).tryAdoptCopy(current, output.holder())) {
      graph.sendCancel(worker, output.id());
    } else if (!ended.getIsCopy() && task.getJob().getHold() != Job.Hold.NONE) {
      trySwitchToCopy(current, "Only the original has been merged with other outputs");
    }
  }

  /** Replaces the copies that were lost together with the previous leader. */
  @Override
  public void onJobReleased(Job job) {
    JobOutputs outputs = getOutputs(job);
    Arrays.stream(outputs.published).filter(Objects::nonNull).forEach(outputs.copier::requestCopy);
  }

  public void onCopyEnded(Worker worker, CopyEnded ended) {
    MapOutputReplica output = findOutput(ended.getAttempt());
    if (output != null) {
      getCopier(output.task()).endTransfer(output, worker, ended.getSucceeded());
      if (output.task().getOutputState() == Task.OutputState.REPLACING) {
        trySwitchToCopy(output, "The worker is slow or unreachable");
      }
    }
  }

  /** Applies a holder's report of a missing or corrupt output, unless it is stale. */
  public void onOutputLost(Worker worker, OutputLost lost) {
    MapOutputReplica output = findOutput(lost.getAttempt());
    if (output != null && output.getWorker().equals(worker)) {
      loseOutput(output, "Worker " + worker.getId() + " lost the output: " + lost.getMessage());
      cluster.reportFault(worker, Fault.LOCAL_FAILURE);
    } else if (output != null && getCopier(output.task()).isMirror(worker, output)) {
      getCopier(output.task()).discardCopy(output);
    }
  }

  public void onLocationRequest(Worker worker, LocationRequest request) {
    Job job = graph.findJob(request.getJob());
    if (job != null) {
      graph.joinJob(job, worker);
      getOutputs(job).locations.answerRequest(worker, request);
    }
  }

  /** Marks the outputs and copies of a disconnected worker as lost. */
  public void removeHolder(OutputHolder holder, String message) {
    holder.listOutputs().forEach(output -> loseOutput(output, message));
    getOutputs(holder.getJob()).copier.removeHolder(holder);
    getOutputs(holder.getJob()).holders.remove(holder.getWorker());
  }

  /**
   * Directs reducers to the copy of a published output, and returns whether it has a usable one.
   */
  public boolean trySwitchToCopy(MapOutputReplica output, String cause) {
    MapOutputReplica copy = findCopy(output);
    if (copy == null || !servesBetter(copy.holder(), output.holder())) {
      return false;
    }
    switchToCopy(output, copy, cause);
    // The two change roles, so a pause or a false positive costs no transfer.

    return getCopier(output.task()).tryAdoptCopy(copy, output.holder());
  }

  /** Withdraws a published output. Without a copy, its map runs again if a reducer needs it. */
  public void loseOutput(MapOutputReplica output, String message) {
    graph.sendCancel(output.getWorker(), output.id());
    // Even a suspect mirror is worth trying: it may recover, and is otherwise replaced in turn.
    MapOutputReplica copy = findCopy(output);
    if (copy != null) {
      switchToCopy(output, copy, message);
      getCopier(output.task()).requestCopy(copy);
      return;
    }
    detachOutput(output, message);
    JobOutputs outputs = getOutputs(output.task().getJob());
    outputs.locations.appendLoss(output);
    outputs.lossMillisByMap.put(output.task(), clock.getActiveMillis());
    graph.setOutputState(output.task(), Task.OutputState.MISSING);
  }

  /** Sends each job's new locations, at a bounded rate of messages. */
  public void broadcastLocations() {
    for (JobOutputs outputs : outputsByJob.values()) {
      outputs.locations.broadcastChanges(clock.getActiveMillis(), false);
    }
  }

  /** Sends each job's last locations without delay, but only once for a batch of events. */
  public void broadcastLastLocations() {
    completedJobs.forEach(
        outputs -> outputs.locations.broadcastChanges(clock.getActiveMillis(), true));
    completedJobs.clear();
  }

  private static boolean servesBetter(OutputHolder mirror, OutputHolder source) {
    double mirrorSpeed = mirror.getWorker().getServingSpeed();
    double sourceSpeed = source.getWorker().getServingSpeed();
    return sourceSpeed == 0 ? mirrorSpeed > 0 : mirrorSpeed == 1 && !mirror.wasBacklogged();
  }

  private @Nullable MapOutputReplica findCopy(MapOutputReplica output) {
    return getCopier(output.task()).findCopy(output);
  }

  private void switchToCopy(MapOutputReplica output, MapOutputReplica copy, String cause) {
    String message = cause + "; reducers fetch the copy on worker " + copy.getWorker().getId();
    getCopier(output.task()).detachCopy(output);
    attachOutput(copy, message);
    graph.cancelAttempts(copy.task().getRunning(), message);
  }

  private MapOutputReplica createOutput(AttemptId id, Task task, Worker worker, long byteCount) {
    graph.joinJob(task.getJob(), worker);
    return new MapOutputReplica(
        id, task, requireNonNull(findHolder(task.getJob(), worker)), byteCount);
  }

  /** Replaces the map's current output, if it has one, for {@code cause}. */
  private void attachOutput(MapOutputReplica output, String cause) {
    Job job = output.task().getJob();
    JobOutputs outputs = getOutputs(job);
    MapOutputReplica previous = findOutput(output.task());
    if (previous != null) {
      detachOutput(previous, cause);
    }
    outputs.published[output.task().getIndex()] = output;
    output.holder().addOutput(output);
    outputs.locations.appendLocation(output);
    graph.setOutputState(output.task(), Task.OutputState.AVAILABLE);
    if (job.countAwaitedMaps() <= Math.max(1, job.getMaps().getTaskCount() / EAGER_FETCH_DIVISOR)) {
      outputs.locations.enableEagerFetch();
    }
    if (job.countAwaitedMaps() == 0) {
      completedJobs.add(outputs);
    }
  }

  private void detachOutput(MapOutputReplica output, String cause) {
    getCopier(output.task()).discardCopy(output);
    getOutputs(output.task().getJob()).published[output.task().getIndex()] = null;
    output.holder().removeOutput(output);
    findProducer(output).ifPresent(attempt -> attempt.markOutputLost(cause));
  }

  /** Returns the attempt that wrote {@code output}, unless that is a copy. */
  private static Optional<Attempt> findProducer(MapOutputReplica output) {
    return Optional.ofNullable(output.task().findAttempt(output.id()))
        .filter(attempt -> attempt.getWorker().getId().equals(output.getWorker().getId()));
  }

  private JobOutputs getOutputs(Job job) {
    return requireNonNull(outputsByJob.get(job));
  }

  private OutputCopier getCopier(Task task) {
    return getOutputs(task.getJob()).copier;
  }
}
