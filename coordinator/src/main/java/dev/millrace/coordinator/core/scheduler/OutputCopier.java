package dev.millrace.coordinator.core.scheduler;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.CopyOutput;
import dev.millrace.protocol.message.MapResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a second copy of each map output that is far cheaper to transfer than to recompute, so that
 * a lost or slow worker causes no reruns. One worker's small copies go to one mirror, which
 * replaces it at the cost of one request for each reducer. Large ones are spread, so that no mirror
 * has to serve twice as much as the others. See {@code journal/map-output-copies.md}.
 */
final class OutputCopier {
  private static final double TRANSFER_BYTES_PER_MILLI = 50_000;
  private static final double TRANSFER_OVERHEAD_MILLIS = 5;

  /** An output is copied if its transfer takes at most this part of a typical map's duration. */
  private static final double MAX_COST_FRACTION = 0.04;

  /** A worker changes its mirror once that holds this much of its output for each reducer. */
  private static final long MIRROR_BYTES_PER_REDUCER = 32 << 10;

  private final Outbox outbox;
  private final LogicalClock clock;
  private final WorkerPool workers;
  private final AttemptTracker attempts;

  OutputCopier(Outbox outbox, LogicalClock clock, WorkerPool workers, AttemptTracker attempts) {
    this.outbox = outbox;
    this.clock = clock;
    this.workers = workers;
    this.attempts = attempts;
  }

  /** Has a published output copied, if that is cheap enough. */
  void requestCopy(Attempt output) {
    Job job = output.job;
    double costMillis =
        TRANSFER_OVERHEAD_MILLIS + (double) output.storedBytes / TRANSFER_BYTES_PER_MILLI;
    if (!job.fetchingReducers.isEmpty()) {
      // The transfer now takes bandwidth from the fetches, so its measured time counts.
      costMillis = Math.max(costMillis, job.transfers.estimateMillis(output.storedBytes));
    }
    if (job.hasBackupsEnabled()
        && costMillis <= MAX_COST_FRACTION * (double) job.maps.durations.getTypicalMillis()) {
      output.participant.outputsToCopy.add(output);
      startTransfers(output.participant);
    }
  }

  /** Records a complete copy, from a registration, of an output that has none. */
  void adoptCopy(Attempt copy) {
    Attempt output = requireNonNull(copy.task.output);
    output.participant.outputsToCopy.remove(output);
    attachCopy(copy);
  }

  /** Ends a transfer. A failed one is not repeated, because the map can still be rerun. */
  void endTransfer(Attempt copy, boolean succeeded) {
    Participant source = requireNonNull(copy.task.output).participant;
    if (succeeded) {
      copy.state = AttemptState.SUCCEEDED;
      source.outgoingCopyCount--;
      copy.job.transfers.finishTiming(copy, clock.getActiveMillis());
    } else {
      detachCopy(copy);
      source.mirror = null;
    }
    startTransfers(source);
  }

  /** Deletes the copy of a published output that is about to be withdrawn. */
  void discardCopy(Attempt output) {
    output.participant.outputsToCopy.remove(output);
    Attempt copy = output.task.copy;
    if (copy != null) {
      detachCopy(copy);
      if (copy.worker.connected) {
        attempts.sendCancel(copy.worker, copy.id);
      }
    }
  }

  /** Stops tracking a copy, but leaves its file. */
  void detachCopy(Attempt copy) {
    copy.task.copy = null;
    copy.participant.copies.remove(copy);
    if (copy.isRunning()) {
      copy.job.transfers.cancelTiming(copy);
      requireNonNull(copy.task.output).participant.outgoingCopyCount--;
    }
  }

  /** Replaces the copies on a lost or suspect worker by new ones elsewhere. */
  void replaceCopies(Participant mirror) {
    for (Attempt copy : List.copyOf(mirror.copies)) {
      Attempt output = requireNonNull(copy.task.output);
      // If both workers are suspect, either may be the one that survives.
      if (!mirror.worker.connected || !output.worker.isSuspect()) {
        discardCopy(output);
        requestCopy(output);
      }
    }
  }

  /**
   * Redirects each overdue transfer to another mirror. If it is overdue there too, its source is
   * slow, and the transfer goes on.
   */
  void checkTransfers(Job job) {
    Attempt copy;
    while ((copy = job.transfers.takeOverdueCopy(clock.getActiveMillis())) != null) {
      Attempt output = requireNonNull(copy.task.output);
      Participant source = output.participant;
      Participant slowMirror = output.slowMirror;
      if (slowMirror != null && !slowMirror.worker.equals(copy.worker)) {
        source.slowTransfers = true;
        workers.reportSlowness(source, Worker.Problem.SLOW_SHUFFLE);
      } else if (slowMirror == null
          && !source.worker.isSuspect()
          && job.fetchingReducers.isEmpty()) {
        output.slowMirror = copy.participant;
        changeMirror(source);
        discardCopy(output);
        requestCopy(output);
      }
    }
  }

  private void startTransfers(Participant source) {
    while (!source.outputsToCopy.isEmpty()
        && source.outgoingCopyCount <= source.worker.slotCount
        && source.job.needsMapOutput()) {
      Participant mirror = findMirror(source);
      if (mirror == null) {
        return;
      }
      startTransfer(source.outputsToCopy.removeFirst(), mirror);
    }
  }

  private void startTransfer(Attempt output, Participant mirror) {
    Attempt copy = new Attempt(output.id, output.task, mirror, output.reason);
    copy.storedBytes = output.storedBytes;
    attachCopy(copy);
    output.job.transfers.startTiming(copy, clock.getActiveMillis());
    output.participant.outgoingCopyCount++;
    output.participant.mirroredBytes += output.storedBytes;
    MapResult.Builder result =
        MapResult.newBuilder()
            .setDigest(output.task.getWinningDigest())
            .setStoredBytes(output.storedBytes);
    outbox.sendMessage(
        mirror.worker.connectionId,
        CoordinatorMessage.newBuilder()
            .setCopyOutput(
                CopyOutput.newBuilder()
                    .setSource(output.worker.source)
                    .setInventoryEntry(
                        AttemptEnded.newBuilder()
                            .setAttempt(output.id)
                            .setIsCopy(true)
                            .setResult(AttemptResult.newBuilder().setMap(result)))));
  }

  private static void attachCopy(Attempt copy) {
    copy.task.copy = copy;
    copy.participant.copies.add(copy);
  }

  private @Nullable Participant findMirror(Participant source) {
    if (source.mirror == null
        || !canMirror(source.mirror, source)
        || source.mirroredBytes >= MIRROR_BYTES_PER_REDUCER * source.job.reduces.tasks.size()) {
      changeMirror(source);
    }
    return source.mirror;
  }

  /** Takes the next candidate in turn, and the current mirror only if there is no other. */
  private void changeMirror(Participant source) {
    Participant current = source.mirror;
    source.mirroredBytes = 0;
    source.mirror =
        BoundedScan.findRotating(
            source.job.mirrorCandidates,
            candidate ->
                canMirror(candidate, source) && !candidate.equals(current) ? candidate : null);
    if (source.mirror == null && current != null && canMirror(current, source)) {
      source.mirror = current;
    }
  }

  private boolean canMirror(Participant candidate, Participant source) {
    return candidate.worker.isHealthy()
        && !candidate.equals(source)
        && (!candidate.worker.host.equals(source.worker.host) || workers.hosts.getHostCount() == 1);
  }
}
