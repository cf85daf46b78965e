package dev.millrace.worker.core;

import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TransferKind;
import dev.millrace.protocol.message.TransferTotal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Assigns attempts to slots in arrival order. */
final class AttemptQueue implements Slot.Listener {
  private final JobTable jobs;
  private final SlotPool pool;
  private final List<Slot> slots;
  private final TransferMeter transfers;
  private final Deque<LocalAttempt> queuedAttempts = new ArrayDeque<>();

  AttemptQueue(
      Register identity,
      Environment environment,
      LeaderLink link,
      JobTable jobs,
      TransferMeter transfers) {
    this.jobs = jobs;
    this.transfers = transfers;
    pool =
        new SlotPool(
            identity.getSlotCount(),
            identity.getIsolatesUsers(),
            environment.time(),
            job -> new Slot(environment, identity.getTaskMemoryBytes(), link, this, job));
    slots = pool.getSlots();
  }

  void startExecutors() {
    pool.startExecutors();
  }

  List<Slot> getSlots() {
    return slots;
  }

  /** Returns the queued attempts, and then those that occupy slots. */
  List<LocalAttempt> listAttempts() {
    List<LocalAttempt> attempts = new ArrayList<>(queuedAttempts);
    for (Slot slot : slots) {
      LocalAttempt attempt = slot.getAttempt();
      if (attempt != null) {
        attempts.add(attempt);
      }
    }
    return attempts;
  }

  void startAttempt(LocalJob job, StartAttempt start) {
    if (!job.finishedAttempts.containsKey(start.getAttempt())
        && findAttempt(start.getAttempt()) == null) {
      job.activeAttemptCount++;
      queuedAttempts.add(new LocalAttempt(job, start));
      prepareJob(job);
      assignAttempts();
    }
  }

  /** Adds what the running attempts have transferred since the previous call to the meter. */
  void measureTransfers() {
    listAttempts().forEach(this::measureTransfers);
  }

  /**
   * Replaces all executors and installs the jobs again, because their files are on a failed disk.
   */
  void restartOnNewDisk() {
    jobs.invalidateInstallations();
    slots.forEach(slot -> slot.abandonExecutor(Failures.DISK_FAILED));
    listAttempts().stream()
        .filter(attempt -> !attempt.job.isRemoved)
        .forEach(attempt -> prepareJob(attempt.job));
  }

  void cancelAttempt(AttemptId id) {
    LocalAttempt attempt = findAttempt(id);
    if (attempt == null) {
      jobs.discardFinishedAttempt(id);
    } else {
      stopAttempt(attempt, Failures.CANCELLED, Slot::cancelAttempt);
      assignAttempts(); // It may have been first in the queue, and needed more slots than the next.
    }
  }

  void removeJob(LocalJob job) {
    for (LocalAttempt attempt : listAttempts()) {
      if (attempt.job.equals(job)) {
        stopAttempt(attempt, Failures.CANCELLED, Slot::cancelAttempt);
      }
    }
    slots.forEach(slot -> slot.removeJob(job));
    jobs.removeJob(job);
    assignAttempts();
  }

  private @Nullable LocalAttempt findAttempt(AttemptId id) {
    for (LocalAttempt attempt : listAttempts()) {
      if (attempt.getId().equals(id)) {
        return attempt;
      }
    }
    return null;
  }

  /** Ends {@code attempt} with {@code failure} if it is queued, and otherwise through its slot. */
  private void stopAttempt(
      LocalAttempt attempt, AttemptFailure failure, Consumer<Slot> slotAction) {
    if (queuedAttempts.remove(attempt)) {
      jobs.recordEndedAttempt(
          attempt.job,
          AttemptEnded.newBuilder().setAttempt(attempt.getId()).setFailure(failure).build());
    } else {
      slots.stream()
          .filter(slot -> attempt.equals(slot.getAttempt()))
          .findAny()
          .ifPresent(slotAction);
    }
  }

  private void prepareJob(LocalJob job) {
    jobs.prepareJob(
        job,
        failure ->
            failure.ifPresentOrElse(
                cause -> failUnsentAttempts(job, cause),
                () -> slots.forEach(Slot::runAttemptIfReady)));
  }

  void failUnsentAttempts(LocalJob job, AttemptFailure failure) {
    for (LocalAttempt attempt : listAttempts()) {
      if (attempt.job.equals(job) && !attempt.isSent) {
        stopAttempt(attempt, failure, slot -> slot.failAttempt(failure));
      }
    }
    assignAttempts();
  }

  @Override
  public void onJobNeeded(LocalJob job) {
    prepareJob(job);
  }

  @Override
  public void onAttemptEnded(LocalAttempt attempt, AttemptEnded ended) {
    assignAttempts(); // First, because the executor is idle until it gets the next attempt.
    measureTransfers(attempt);
    // The status needs only the reads, and a reducer has a total for each worker.
    List<TransferTotal> reads =
        ended.getTransfersList().stream()
            .filter(total -> total.getKind() == TransferKind.BLOCK_READ)
            .toList();
    jobs.recordEndedAttempt(
        attempt.job, ended.toBuilder().clearTransfers().addAllTransfers(reads).build());
  }

  private void measureTransfers(LocalAttempt attempt) {
    transfers.addGrowth(attempt.measuredTransfers, attempt.progress.getTransfersList());
    attempt.measuredTransfers = attempt.progress.getTransfersList();
  }

  private void assignAttempts() {
    while (!queuedAttempts.isEmpty()) {
      LocalJob job = queuedAttempts.element().job;
      Slot best = pool.selectSlot(queuedAttempts.element());
      if (best == null) {
        return;
      }
      best.assignAttempt(queuedAttempts.remove());
      pool.prepareIdleSlots(job);
    }
  }
}
