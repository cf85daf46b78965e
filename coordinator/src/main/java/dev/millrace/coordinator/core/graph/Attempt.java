package dev.millrace.coordinator.core.graph;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.cluster.Host;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.PartitionSkew;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.UnfinishedPartition;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptPhase;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One execution of a task on a worker. */
public final class Attempt {
  private static final int MAX_MESSAGE_LENGTH = 4_000;

  private final AttemptId id;
  private final Task task;
  private final AttemptReason reason;
  private JobWorker jobWorker;
  private AttemptState state = AttemptState.RUNNING;
  private long startEpochMillis;
  private long endEpochMillis;
  private @Nullable String message;

  /** Its worker's {@link Worker#getTotalSilenceMillis} when it started or was adopted. */
  private long initialSilenceMillis;

  /** It was found in a registration, so it began before {@link #startEpochMillis}. */
  private boolean isAdopted;

  /** Its executor has not run a task of this stage, so it pays for JIT compilation. */
  private boolean isCold;

  /** Exists until its worker reports its end. */
  private @Nullable Assignment assignment;

  /** An earlier member of its partition group is still being fetched or reduced. */
  private boolean isWaitingInGroup;

  /** A new attempt is expected to finish sooner. */
  private boolean isStraggling;

  /** The hosts that it was told to write its output file to. */
  private List<Host> outputHosts = List.of();

  /** Exists only while it runs. */
  private @Nullable ProgressMeter progress;

  private @Nullable UnfinishedPartition failedPartition;

  Attempt(AttemptId id, Task task, JobWorker jobWorker, AttemptReason reason, long epochMillis) {
    this.id = id;
    this.task = task;
    this.jobWorker = jobWorker;
    this.reason = reason;
    startEpochMillis = epochMillis;
    initialSilenceMillis = jobWorker.getWorker().getTotalSilenceMillis();
  }

  public AttemptId getId() {
    return id;
  }

  public Task getTask() {
    return task;
  }

  public AttemptReason getReason() {
    return reason;
  }

  public JobWorker getJobWorker() {
    return jobWorker;
  }

  public AttemptState getState() {
    return state;
  }

  public long getStartEpochMillis() {
    return startEpochMillis;
  }

  public long getEndEpochMillis() {
    return endEpochMillis;
  }

  /** Returns the length of the silences from which its worker has resumed since its start. */
  public long getWorkerSilenceMillis() {
    return getWorker().getTotalSilenceMillis() - initialSilenceMillis;
  }

  public boolean isAdopted() {
    return isAdopted;
  }

  public boolean isCold() {
    return isCold;
  }

  /** Requires an attempt whose end its worker has not reported. */
  public Assignment getAssignment() {
    return requireNonNull(assignment);
  }

  /** Lists the running attempts of its {@link Assignment}, in task order. */
  public List<Attempt> getGroupMembers() {
    return getAssignment().listRunningMembers();
  }

  /** Returns whether it waits at its worker for a slot. */
  public boolean isQueued() {
    return getAssignment().isQueued();
  }

  public boolean isWaitingInGroup() {
    return isWaitingInGroup;
  }

  public boolean isStraggling() {
    return isStraggling;
  }

  public List<Host> getOutputHosts() {
    return outputHosts;
  }

  public Job getJob() {
    return task.getJob();
  }

  public Stage getStage() {
    return task.getStage();
  }

  public Worker getWorker() {
    return jobWorker.getWorker();
  }

  /** Requires a running attempt. */
  public ProgressMeter getProgress() {
    return requireNonNull(progress);
  }

  public boolean isRunning() {
    return state == AttemptState.RUNNING;
  }

  /** Returns whether it is a running reducer that may still need map output. */
  public boolean isFetching() {
    return !getStage().isMap() && getJob().getFetchingReducers().contains(this);
  }

  public boolean isSpeculative() {
    return reason == AttemptReason.BACKUP || reason == AttemptReason.SLOW_SOURCE;
  }

  /** Returns the durations of the peers' step (map, fetch or reduce) that it is in. */
  public DurationModel getStepDurations() {
    return isFetching() ? getJob().getFetchDurations() : getStage().getDurations();
  }

  /** Returns the length of a running attempt's input, as far as it is known. */
  public long getSizeBytes() {
    return getStage().isMap() ? task.getInputBytes() : getProgress().getSizeBytes();
  }

  /** Returns whether a running attempt's current step takes much longer than that of its peers. */
  public boolean isBehindPeers(long nowMillis) {
    return getStepDurations().isBehindPeers(this, nowMillis);
  }

  /** Requires a running attempt. Returns 0 while nothing is known. */
  public double estimateRemainingMillis(long nowMillis, int slotCount) {
    ProgressMeter meter = getProgress();
    double typicalMillis = getStage().getDurations().estimateMedianMillis(this);
    double phaseMillis = (1 - meter.getFraction()) * meter.getPhaseMillis();
    if (isFetching()) {
      Stage maps = getJob().getMaps();
      long waveCount = maps.getPending().size() / Math.max(1, slotCount);
      return waveCount * maps.getDurations().getTypicalMillis() + phaseMillis + typicalMillis;
    }
    long elapsedMillis = isWaitingInGroup ? 0 : meter.getStepMillis(nowMillis);
    return phaseMillis > 0 ? phaseMillis : Math.max(0, typicalMillis - elapsedMillis);
  }

  public void setStraggling(boolean straggling) {
    isStraggling = straggling;
  }

  /** Records for the timeline that its result was lost, replaced or revoked. */
  public void markOutputLost(String cause) {
    if (state == AttemptState.SUCCEEDED) {
      state = AttemptState.OUTPUT_LOST;
      message = cause;
    }
  }

  /** Records for the timeline that its worker has returned with its result. */
  public void markOutputRestored() {
    if (state == AttemptState.OUTPUT_LOST) {
      state = AttemptState.SUCCEEDED;
      message = null;
    }
  }

  /** Records for the timeline that its result has won without a confirmation. */
  public void markAccepted() {
    state = AttemptState.SUCCEEDED;
    message = null;
  }

  /** Returns null unless this is a running reduce attempt that has reported a size. */
  public @Nullable UnfinishedPartition describePartition() {
    if (progress == null || getStage().isMap() || progress.getSizeBytes() == 0) {
      return null;
    }
    return new UnfinishedPartition(
        progress.getSizeBytes(),
        getJob().getMaps().getWinners().isComplete()
            && !getJob().getLedger().isKeyCheck(task.getIndex())
            && PartitionSkew.isSkewed(
                progress.getSizeBytes(),
                getJob().getLedger().getStoredShuffleBytes(),
                getStage().getTaskCount()),
        progress.getDataDescription());
  }

  public AttemptView toView() {
    AttemptPhase phase = progress == null ? null : progress.getPhase();
    return new AttemptView(
        id.getKind(),
        task.getIndex(),
        id.getEpoch(),
        id.getNumber(),
        getWorker().getId(),
        reason,
        state,
        startEpochMillis,
        isRunning() ? null : endEpochMillis,
        isWaitingInGroup ? AttemptPhase.WAITING_IN_GROUP : phase,
        progress == null ? 0 : progress.getFetchedMapCount(),
        progress == null ? failedPartition : describePartition(),
        message,
        null);
  }

  /** Makes it a waiting member. */
  void joinAssignment(Assignment joined, long nowMillis) {
    assignment = joined;
    isWaitingInGroup = true;
    progress = new ProgressMeter(nowMillis);
  }

  void leaveAssignment() {
    assignment = null;
  }

  void markCurrent() {
    isWaitingInGroup = false;
    isCold = isAdopted || jobWorker.countFinishedAttempts(getStage()) < getWorker().getSlotCount();
  }

  void setOutputHosts(List<Host> hosts) {
    outputHosts = hosts;
  }

  /** Binds it to the registration that lists it. */
  void markAdopted(JobWorker registered) {
    jobWorker = registered;
    initialSilenceMillis = getWorker().getTotalSilenceMillis();
    isAdopted = true;
    isStraggling = false;
    state = AttemptState.RUNNING;
    message = null;
  }

  /** It has waited at its worker until now. */
  void restartTimers(LogicalClock clock) {
    startEpochMillis = clock.getEpochMillis();
    initialSilenceMillis = getWorker().getTotalSilenceMillis();
    progress = new ProgressMeter(clock.getActiveMillis());
  }

  void markEnded(AttemptState endState, @Nullable String text, long epochMillis) {
    state = endState;
    message = text == null ? null : text.substring(0, Math.min(text.length(), MAX_MESSAGE_LENGTH));
    endEpochMillis = epochMillis;
    failedPartition = state == AttemptState.FAILED ? describePartition() : null;
    progress = null;
  }
}
