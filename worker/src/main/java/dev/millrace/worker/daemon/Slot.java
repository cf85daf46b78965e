package dev.millrace.worker.daemon;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.ExecutorCommand;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.RunAttempt;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.worker.process.ExecutorLauncher;
import dev.millrace.worker.process.ExecutorProcess;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one attempt at a time in an executor, and replaces the executor whenever it exits.
 *
 * <pre>
 * STARTING --ready--> READY --kill--> KILLED;   any state --exit--> STARTING
 * </pre>
 */
final class Slot {
  private static final Logger LOG = LoggerFactory.getLogger(Slot.class);

  private enum State {
    STARTING,
    READY,
    KILLED
  }

  /** Called under the lock. */
  interface Listener {
    /** The slot is free again when this is called. */
    void onAttemptEnded(LocalAttempt attempt, AttemptEnded ended);
  }

  private final Object lock;
  private final ExecutorLauncher launcher;
  private final CoordinatorLink link;
  private final Listener listener;
  private final ExecutorTimeouts timeouts = new ExecutorTimeouts();

  /** The jobs that the executor knows, each with how much of the location list it has. */
  private final Map<LocalJob, LocationList.Position> sentLocations = new HashMap<>();

  private ExecutorProcess executor = new ExecutorProcess();
  private State state = State.STARTING;
  private int definedJobCount;
  private @Nullable LocalAttempt attempt;
  private boolean closed;

  Slot(Object lock, ExecutorLauncher launcher, CoordinatorLink link, Listener listener) {
    this.lock = lock;
    this.launcher = launcher;
    this.link = link;
    this.listener = listener;
  }

  void startExecutor() {
    executor.start(
        launcher,
        new ExecutorProcess.Listener() {
          @Override
          public void onReport(ExecutorReport report) {
            if (!report.getReplacementReason().isEmpty()) {
              LOG.info("Replacing an executor: {}", report.getReplacementReason());
            }
            synchronized (lock) {
              handleReport(report);
            }
          }

          @Override
          public void onExit(int exitCode) {
            String output;
            synchronized (lock) {
              output = executor.takeNativeOutput().toStringUtf8();
              handleExit(exitCode, output);
            }
            LOG.info(
                "An executor exited with code {}. {}",
                exitCode,
                output.replaceAll("\\p{Cntrl}+", " "));
          }
        });
  }

  @Nullable LocalAttempt getAttempt() {
    return attempt;
  }

  /** Returns a higher number the sooner this slot could run an attempt of {@code job} at speed. */
  int rateReadiness(LocalJob job) {
    return state != State.READY ? 0 : sentLocations.containsKey(job) ? 2 : 1;
  }

  void assignAttempt(LocalAttempt assigned) {
    attempt = assigned;
    assigned.assignedNanos = System.nanoTime();
    runAttemptIfReady();
  }

  /** Sends the slot's attempt to the executor, once that and the job's files are ready. */
  void runAttemptIfReady() {
    LocalAttempt current = attempt;
    if (current == null || current.isSent || !current.job.isPrepared || state != State.READY) {
      return;
    }
    if (sentLocations.putIfAbsent(current.job, LocationList.Position.START) == null) {
      if (definedJobCount++ == 0) {
        executor.takeNativeOutput(); // The JVM's start-up notices are not the task's output.
      }
      executor.send(ExecutorCommand.newBuilder().setDefineJob(current.job.definition));
    }
    current.isSent = true;
    current.sentNanos = System.nanoTime();
    timeouts.resetSilence();
    forwardLocations();

    executor.send(
        ExecutorCommand.newBuilder()
            .setRunAttempt(
                RunAttempt.newBuilder().setStart(current.start).setRepeated(current.isRepeated)));
  }

  /** Brings a running reducer's location list up to date. */
  void forwardLocations() {
    LocalAttempt current = attempt;
    if (current != null
        && current.isSent
        && !current.isCancelled
        && current.getId().getKind() == TaskKind.REDUCE) {
      LocationList list = current.job.locations;
      LocationList.Position end = list.getEnd();
      LocationList.Position sent = sentLocations.replace(current.job, end);
      if (sent != null && !sent.equals(end)) {
        executor.send(ExecutorCommand.newBuilder().setLocationDelta(list.createDelta(sent)));
      }
    }
  }

  void resetLocations() {
    for (LocalJob job : sentLocations.keySet()) {
      executor.send(ExecutorCommand.newBuilder().setResetLocations(job.getKey()));
    }
    sentLocations.replaceAll((_, _) -> LocationList.Position.START);
  }

  void removeJob(LocalJob job) {
    if (sentLocations.remove(job) != null) {
      executor.send(ExecutorCommand.newBuilder().setRemoveJob(job.getKey()));
    }
  }

  void cancelAttempt() {
    LocalAttempt current = Objects.requireNonNull(attempt);
    current.isCancelled = true;
    if (current.isSent) {
      executor.send(ExecutorCommand.newBuilder().setCancelAttempt(current.getId()));
    } else {
      failAttempt(Failures.CANCELLED);
    }
  }

  void failAttempt(AttemptFailure failure) {
    endAttempt(AttemptEnded.newBuilder().setFailure(failure));
  }

  /**
   * Advances the timeouts. They count heartbeats, so a pause of the whole worker does not count.
   */
  void advanceTime(long elapsedMillis) {
    LocalAttempt current = attempt;
    if (state == State.STARTING) {
      timeouts.addSilence(elapsedMillis);
      if (timeouts.hasStartTimedOut()) {
        killExecutor();
      }
    } else if (state == State.READY && current != null && current.isSent) {
      timeouts.addSilence(elapsedMillis);
      current.cancelledMillis += current.isCancelled ? elapsedMillis : 0;
      current.pendingFailure = timeouts.findTimeout(current, executor);
      if (current.pendingFailure != null) {
        killExecutor();
      }
    }
  }

  void close() {
    closed = true;
    killExecutor();
  }

  private void killExecutor() {
    state = State.KILLED;
    executor.kill();
  }

  private void handleReport(ExecutorReport report) {
    if (state == State.KILLED) {
      return;
    }
    timeouts.resetSilence();
    if (!report.getReplacementReason().isEmpty()) {
      killExecutor();
    }
    LocalAttempt current = attempt;
    if (report.hasReady()) {
      state = State.READY;
      runAttemptIfReady();
    } else if (current != null && current.isSent) {
      handleAttemptReport(current, report);
    }
  }

  private void handleAttemptReport(LocalAttempt current, ExecutorReport report) {
    if (report.getTransfersCount() > 0) {
      current.progress =
          current.progress.toBuilder()
              .clearTransfers()
              .addAllTransfers(report.getTransfersList())
              .build();
    }
    switch (report.getBodyCase()) {
      case PROGRESS -> current.progress = report.getProgress();
      case FETCH_FAILED -> {
        if (!current.isCancelled) {
          link.send(WorkerMessage.newBuilder().setFetchFailed(report.getFetchFailed()));
        }
      }
      case TASK_OUTPUT -> sendTaskLog(current, report.getTaskOutput());
      case RESULT -> {
        AttemptResult.Builder result = report.getResult().toBuilder();
        long loadNanos = result.getPhaseNanosOrDefault("startup", 0);
        result.putPhaseNanos("startup", loadNanos + current.sentNanos - current.assignedNanos);
        endAttempt(AttemptEnded.newBuilder().setResult(result));
      }
      case FAILURE -> {
        if (state == State.KILLED) {
          current.pendingFailure = report.getFailure(); // Until the exit it can still write files.
        } else {
          failAttempt(report.getFailure());
        }
      }
      // An executor that asks to be replaced between attempts has not started this one.
      case READY, BODY_NOT_SET -> current.isSent = false;
    }
  }

  private void handleExit(int exitCode, String output) {
    if (closed) {
      return;
    }
    boolean hasStarted = state != State.STARTING;
    boolean hasRunOtherJobs = definedJobCount > 1;
    executor = new ExecutorProcess();
    state = State.STARTING;
    sentLocations.clear();
    definedJobCount = 0;
    timeouts.resetSilence();
    startExecutor();

    LocalAttempt current = attempt;
    if (current != null && !hasStarted) {
      failAttempt(
          Failures.create(
              FailureCause.WORKER_FAULT, "cannot start an executor: " + output.strip()));
    } else if (current != null && current.isSent) {
      AttemptFailure failure =
          Objects.requireNonNullElseGet(
              current.pendingFailure,
              () ->
                  Failures.describeExit(
                      exitCode, output, launcher.getSettings().getTaskMemoryBytes()));
      if (failure.getCause() == FailureCause.MEMORY_LIMIT
          && hasRunOtherJobs
          && !current.isCancelled) {
        current.isSent = false;
        current.isRepeated = true;
        current.pendingFailure = null;
      } else {
        failAttempt(failure);
      }
    }
  }

  private void endAttempt(AttemptEnded.Builder ended) {
    LocalAttempt current = Objects.requireNonNull(attempt);
    attempt = null;
    if (current.isCancelled) {
      ended.setFailure(Failures.CANCELLED);
    }
    if (current.isSent && state != State.STARTING) {
      sendTaskLog(current, executor.takeNativeOutput());
    }
    ended
        .setAttempt(current.getId())
        .addAllTransfers(current.progress.getTransfersList())
        .setElapsedMillis(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - current.assignedNanos));
    listener.onAttemptEnded(current, ended.build());
  }

  private void sendTaskLog(LocalAttempt current, ByteString text) {
    if (!text.isEmpty()) {
      link.sendTaskLog(current.getId(), text);
    }
  }
}
