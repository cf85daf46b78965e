package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptPhase;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One execution of a task on a worker, or a copy of a finished map's output on another worker. */
final class Attempt {
  final AttemptId id;
  final Task task;
  final Job job;
  final Participant participant;
  final Worker worker;
  final AttemptReason reason;
  AttemptState state = AttemptState.RUNNING;
  long startMillis;
  long startEpochMillis;
  long endEpochMillis;
  @Nullable String message;

  /** It was found in a registration, so it began before {@link #startMillis}. */
  boolean adopted;

  /** Its executor has not run a task of this stage, so it pays for JIT compilation. */
  boolean cold;

  /** A new attempt is expected to finish sooner. */
  boolean straggling;

  /** The phase in which it was last found to be slow. */
  @Nullable AttemptPhase slowPhase;

  /** The part of its age that belongs to earlier steps, or to waiting for other tasks. */
  long excludedMillis;

  /** Present from the first heartbeat that names the attempt until it ends. */
  @Nullable ProgressMeter progress;

  /** The sources that a reduce attempt currently fails to fetch from, by worker ID. */
  @Nullable Map<String, ReportWindow> failingSources;

  /** The length of a finished map's output file. */
  long storedBytes;

  /** The mirror to which the transfer of a finished map's output was overdue. */
  @Nullable Participant slowMirror;

  Attempt(AttemptId id, Task task, Participant participant, AttemptReason reason) {
    this.id = id;
    this.task = task;
    this.job = participant.job;
    this.participant = participant;
    this.worker = participant.worker;
    this.reason = reason;
  }

  boolean matches(AttemptId otherId, Worker otherWorker) {
    return worker.equals(otherWorker) && id.equals(otherId);
  }

  boolean isRunning() {
    return state == AttemptState.RUNNING;
  }

  /** Returns whether no heartbeat has shown it at work yet. */
  boolean isStarting() {
    return progress == null || progress.getPhase() == AttemptPhase.STARTING;
  }

  /** Returns whether it reads its split over the network, although other maps of the job do not. */
  boolean isRemoteAmongLocal() {
    return job.hasLocalInput && !task.hosts.isEmpty() && !task.hosts.contains(worker.host);
  }

  boolean isSpeculative() {
    return reason == AttemptReason.BACKUP || reason == AttemptReason.SLOW_SOURCE;
  }

  /** Returns the time that the current step (map, fetch or reduce) has taken. */
  long computeStepMillis(long nowMillis) {
    return nowMillis - startMillis - excludedMillis;
  }

  /** Returns when a fetching reducer last received anything. */
  long getLastReceiptMillis() {
    return progress == null ? startMillis : progress.getLastReceiptMillis();
  }

  /** Returns a third of a reducer's projected fetch time. A shorter wait for a source is normal. */
  long computeSignificantWaitMillis(long nowMillis) {
    return projectFetchMillis(nowMillis) / 3;
  }

  /** Extrapolates how long a reducer takes to fetch all available outputs. */
  long projectFetchMillis(long nowMillis) {
    int fetchedCount = progress == null ? 0 : progress.getFetchedMapCount();
    return computeStepMillis(nowMillis) * job.availableOutputCount / Math.max(1, fetchedCount);
  }

  AttemptView toView() {
    AttemptPhase runningPhase = progress == null ? AttemptPhase.STARTING : progress.getPhase();
    return new AttemptView(
        id.getKind(),
        task.index,
        id.getEpoch(),
        id.getNumber(),
        worker.id,
        reason,
        state,
        startEpochMillis,
        isRunning() ? null : endEpochMillis,
        isRunning() ? runningPhase : null,
        progress == null ? 0 : progress.getFetchedMapCount(),
        message);
  }
}
