package dev.millrace.coordinator.core.scheduler;

import static java.util.Objects.requireNonNull;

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
 * a lost or slow worker causes no reruns. One worker's copies go to one mirror, which replaces it
 * at the cost of one request for each reducer. See {@code journal/map-output-copies.md}.
 */
final class OutputCopier {
  private static final double TRANSFER_BYTES_PER_MILLI = 50_000;
  private static final double TRANSFER_OVERHEAD_MILLIS = 5;

  /** An output is copied if its transfer takes at most this part of a typical map's duration. */
  private static final double MAX_COST_FRACTION = 0.04;

  private final Outbox outbox;
  private final WorkerPool workers;
  private final AttemptTracker attempts;

  OutputCopier(Outbox outbox, WorkerPool workers, AttemptTracker attempts) {
    this.outbox = outbox;
    this.workers = workers;
    this.attempts = attempts;
  }

  /** Has a published output copied, if that is cheap enough. */
  void requestCopy(Attempt output) {
    double costMillis =
        TRANSFER_OVERHEAD_MILLIS + (double) output.storedBytes / TRANSFER_BYTES_PER_MILLI;
    if (output.job.hasBackupsEnabled()
        && costMillis
            <= MAX_COST_FRACTION * (double) output.job.maps.durations.getTypicalMillis()) {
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
    output.participant.outgoingCopyCount++;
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
    if (source.mirror == null || !canMirror(source.mirror, source)) {
      source.mirror =
          BoundedScan.findRotating(
              source.job.mirrorCandidates,
              candidate -> canMirror(candidate, source) ? candidate : null);
    }
    return source.mirror;
  }

  private boolean canMirror(Participant candidate, Participant source) {
    return candidate.worker.isHealthy()
        && !candidate.equals(source)
        && (!candidate.worker.host.equals(source.worker.host) || workers.hosts.getHostCount() == 1);
  }
}
