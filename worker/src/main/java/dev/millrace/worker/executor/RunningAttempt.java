package dev.millrace.worker.executor;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.GroupMember;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.TransferTotal;
import dev.millrace.runtime.task.PendingResult;
import dev.millrace.runtime.task.TaskAttempt;
import dev.millrace.runtime.task.TaskProgress;
import dev.millrace.shuffle.client.PartitionFetcher;
import dev.millrace.storage.TransferMeter;
import dev.millrace.worker.core.Failures;
import dev.millrace.worker.process.BoundedOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One member of a {@link RunningGroup}. It sends nothing after its outcome. Thread-safe.
 *
 * <pre>
 * WAITING --> COMPUTING --> SYNCING;   any state --outcome--> ENDED
 * </pre>
 */
final class RunningAttempt {
  enum State {
    WAITING,
    COMPUTING,
    SYNCING,
    ENDED
  }

  /** Its replica hosts can change. */
  volatile GroupMember definition;

  final TransferMeter transferMeter = new TransferMeter();
  final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private final ReportChannel reports;
  private final BoundedOutput taskOutput;
  private volatile @Nullable TaskAttempt task;

  /** Set if this member has waited for the group's fetch, and therefore reports it. */
  private volatile @Nullable PartitionFetcher fetcher;

  private volatile @Nullable ComputeTimer computeTimer;
  private volatile String replacementReason = "";
  private volatile boolean cancelled;
  private volatile State state = State.WAITING;

  RunningAttempt(GroupMember definition, ReportChannel reports, BoundedOutput taskOutput) {
    this.definition = definition;
    this.reports = reports;
    this.taskOutput = taskOutput;
  }

  AttemptId getId() {
    return definition.getAttempt();
  }

  State getState() {
    return state;
  }

  boolean isCancelled() {
    return cancelled;
  }

  /** Makes this the current member. The worker knows without a report that the first one is. */
  void start(boolean isFirst, AttemptPhase phase, boolean usesChildProcess) {
    if (!isFirst) {
      reports.sendAndWait(
          ExecutorReport.newBuilder()
              .setTaskIndex(getId().getTaskIndex())
              .setProgress(AttemptProgress.newBuilder().setPhase(phase)));
    }
    computeTimer = new ComputeTimer(usesChildProcess, transferMeter);
    state = State.COMPUTING;
  }

  void setFetcher(PartitionFetcher fetcher) {
    this.fetcher = fetcher;
  }

  /** Runs {@code created} on the calling thread. */
  PendingResult computeResult(TaskAttempt created) {
    task = created;
    if (cancelled) {
      created.cancel();
    }
    return created.compute();
  }

  /**
   * Reports the outcome of {@code sync} from another thread. A cancellation abandons that outcome,
   * and reports {@code replacementReason} in its place.
   */
  synchronized void startSync(String replacementReason, Supplier<ExecutorReport.Builder> sync) {
    this.replacementReason = replacementReason;
    Objects.requireNonNull(computeTimer).stop();
    Thread.ofPlatform().daemon().name("sync").start(() -> reportOutcome(sync.get()));
    if (state == State.COMPUTING) {
      reportOutput(taskOutput.takeAll());
      state = State.SYNCING;
      abandonSyncIfCancelled();
    }
  }

  void cancel() {
    cancelled = true;
    TaskAttempt current = task;
    if (current != null) {
      current.cancel();
    }
    abandonSyncIfCancelled();
  }

  /** Returns null while the program is being loaded. */
  @Nullable TaskProgress getTaskProgress() {
    TaskAttempt current = task;
    return current == null ? null : current.getProgress();
  }

  /** See {@link TaskAttempt#describeData}. */
  String describeData() {
    TaskAttempt current = task;
    return current == null ? "" : current.describeData();
  }

  /** Does nothing unless the member has started and not ended. */
  void reportProgress() {
    if (state == State.WAITING || state == State.ENDED) {
      return;
    }
    TaskProgress progress = getTaskProgress();
    AttemptProgress.Builder message =
        AttemptProgress.newBuilder()
            .addAllTransfers(listTransfers())
            .setComputeNanos(getComputeNanos())
            .setBlockedNanos(transferMeter.blockedTime.getTotalNanos())
            .setDataDescription(describeData());
    PartitionFetcher currentFetcher = fetcher;
    if (currentFetcher != null) {
      message.setFetchedMapCount(currentFetcher.getFetchedMapCount());
    }
    if (progress != null && progress.isFetching()) {
      message.setPhase(AttemptPhase.FETCHING).setProcessedBytes(progress.inputBytes());
    } else if (progress != null) {
      AttemptPhase phase =
          getId().getKind() == TaskKind.MAP ? AttemptPhase.MAPPING : AttemptPhase.REDUCING;
      message
          .setPhase(
              progress.fraction() < 1 && state == State.COMPUTING ? phase : AttemptPhase.FINISHING)
          .setProcessedBytes(Math.round(progress.fraction() * progress.inputBytes()))
          .setTotalBytes(progress.inputBytes());
    }
    synchronized (this) {
      if (state == State.COMPUTING) {
        reportOutput(taskOutput.takeHead());
      }
      sendReport(ExecutorReport.newBuilder().setProgress(message));
    }
  }

  /** Sends the rest of the task's output and then {@code outcome}, unless one was sent before. */
  void reportOutcome(ExecutorReport.Builder outcome) {
    sendOutcome(
        outcome
            .addAllTransfers(listTransfers())
            .setComputeNanos(getComputeNanos())
            .setBlockedNanos(transferMeter.blockedTime.getTotalNanos()));
  }

  /** Interrupts {@code thread}, unless it may already be running the next attempt. */
  synchronized void interruptIfComputing(Thread thread) {
    if (state == State.COMPUTING) {
      thread.interrupt();
    }
  }

  synchronized void sendReport(ExecutorReport.Builder report) {
    if (state != State.ENDED) {
      reports.send(report.setTaskIndex(getId().getTaskIndex()));
    }
  }

  private long getComputeNanos() {
    ComputeTimer timer = computeTimer;
    return timer == null ? 0 : timer.getNanos();
  }

  private void abandonSyncIfCancelled() {
    if (cancelled && state == State.SYNCING) {
      sendOutcome(
          ExecutorReport.newBuilder()
              .setFailure(Failures.CANCELLED)
              .setReplacementReason(replacementReason));
    }
  }

  private synchronized void sendOutcome(ExecutorReport.Builder outcome) {
    if (state == State.COMPUTING) {
      reportOutput(taskOutput.takeAll());
    }
    sendReport(outcome);
    state = State.ENDED;
    end.complete(true);
  }

  /** Must not be called under this monitor, which the fetcher takes under its own. */
  private List<TransferTotal> listTransfers() {
    List<TransferTotal> transfers = new ArrayList<>(TaskMessages.toTransfers(transferMeter));
    PartitionFetcher currentFetcher = fetcher;
    if (currentFetcher != null) {
      transfers.addAll(currentFetcher.listTransfers());
    }
    return transfers;
  }

  private void reportOutput(ByteString text) {
    if (!text.isEmpty()) {
      sendReport(ExecutorReport.newBuilder().setTaskOutput(text));
    }
  }
}
