package dev.millrace.worker.executor;

import com.google.protobuf.ByteString;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.task.MapTask;
import dev.millrace.engine.task.ReduceTask;
import dev.millrace.engine.task.Task;
import dev.millrace.engine.task.TaskDefinition;
import dev.millrace.engine.task.TaskProgress;
import dev.millrace.engine.task.TaskResources;
import dev.millrace.engine.task.TaskResult;
import dev.millrace.protocol.AttemptNames;
import dev.millrace.protocol.MapFingerprint;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.FetchFailed;
import dev.millrace.protocol.message.RunAttempt;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.TransferTotal;
import dev.millrace.storage.InputSplit;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.TransferMeter;
import dev.millrace.worker.disk.JobPaths;
import dev.millrace.worker.process.BoundedOutput;
import dev.millrace.worker.shuffle.client.ConnectionPool;
import dev.millrace.worker.shuffle.client.PartitionFetcher;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt in this executor. It sends nothing after its outcome. Thread-safe. */
final class RunningAttempt implements PartitionFetcher.Listener {
  final ExecutorJob job;
  final RunAttempt command;
  final JobPaths paths;
  final TransferMeter transferMeter = new TransferMeter();
  private final Consumer<ExecutorReport> reports;
  private final BoundedOutput taskOutput;
  private volatile @Nullable Task task;
  private volatile @Nullable PartitionFetcher fetcher;
  private volatile @Nullable Throwable sinkFailure;
  private volatile boolean cancelled;
  private boolean ended;

  RunningAttempt(
      ExecutorJob job,
      RunAttempt command,
      Consumer<ExecutorReport> reports,
      BoundedOutput taskOutput) {
    this.job = job;
    this.command = command;
    paths = new JobPaths(Path.of(command.getJobDirectory()));
    this.reports = reports;
    this.taskOutput = taskOutput;
  }

  AttemptId getId() {
    return command.getStart().getAttempt();
  }

  /** Runs the attempt on the calling thread. */
  TaskResult runTask(JobProgram program, TaskResources resources, ConnectionPool connections) {
    DefineJob definition = job.definition;
    int taskIndex = getId().getTaskIndex();
    String stagedFileName =
        AttemptNames.formatName(getId()) + (command.getRepeated() ? "-repeated" : "");
    StoragePath stagedFile =
        StoragePath.parse(definition.getAttemptDirectoryUri()).resolve(stagedFileName);
    TaskDefinition taskDefinition =
        new TaskDefinition(
            program,
            job.settings,
            job.keys.getEncoding(),
            taskIndex,
            definition.getReducerCount(),
            stagedFile);
    if (getId().getKind() == TaskKind.MAP) {
      InputSplit split = TaskMessages.toSplit(command.getStart().getSplitList());
      return runCancellably(
          new MapTask(
              taskDefinition,
              resources,
              split,
              definition.getMaxBadRecords(),
              paths.getUnfinishedOutputFile(getId())));
    }
    ReduceTask reduce =
        new ReduceTask(
            taskDefinition, resources, definition.getMapCount(), MapFingerprint::computeTerm);
    try (PartitionFetcher started =
        new PartitionFetcher(taskIndex, job.locations, connections, job.keys, reduce, this)) {
      fetcher = started;
      task = reduce;
      started.start();
      return runCancellably(reduce);
    } catch (TaskFailure e) {
      Throwable cause = sinkFailure;
      if (e.getKind() != TaskFailure.Kind.CANCELLED || cause == null) {
        throw e;
      }
      throw cause instanceof RuntimeException unchecked
          ? unchecked
          : new IllegalStateException(cause);
    }
  }

  void cancel() {
    cancelled = true;
    cancelTask();
  }

  boolean isCancelled() {
    return cancelled;
  }

  /** Returns null while the program is being loaded. */
  @Nullable TaskProgress getTaskProgress() {
    Task current = task;
    return current == null ? null : current.getProgress();
  }

  void reportProgress(@Nullable TaskProgress progress) {
    AttemptProgress.Builder message =
        AttemptProgress.newBuilder()
            .setAttempt(getId())
            .addAllTransfers(listTransfers())
            .setBlockedNanos(transferMeter.blockedTime.getTotalNanos());
    PartitionFetcher currentFetcher = fetcher;
    if (currentFetcher != null) {
      message.setFetchedMapCount(currentFetcher.getFetchedMapCount());
    }
    if (progress != null && progress.isFetching()) {
      message.setPhase(AttemptPhase.FETCHING).setProcessedBytes(progress.inputBytes());
    } else if (progress != null) {
      AttemptPhase phase = currentFetcher == null ? AttemptPhase.MAPPING : AttemptPhase.REDUCING;
      message
          .setPhase(progress.fraction() < 1 ? phase : AttemptPhase.FINISHING)
          .setProcessedBytes(Math.round(progress.fraction() * progress.inputBytes()))
          .setTotalBytes(progress.inputBytes());
    }
    Task current = task;
    message.setDataDescription(current == null ? "" : current.describeData());
    synchronized (this) {
      if (!ended) {
        reportOutput(taskOutput.takeHead());
        sendReport(ExecutorReport.newBuilder().setProgress(message));
      }
    }
  }

  /** Sends the rest of the task's output and then {@code outcome}, unless one was sent before. */
  void reportOutcome(ExecutorReport.Builder outcome) {
    outcome
        .addAllTransfers(listTransfers())
        .setBlockedNanos(transferMeter.blockedTime.getTotalNanos());
    synchronized (this) {
      if (!ended) {
        reportOutput(taskOutput.takeAll());
        sendReport(outcome);
        ended = true;
      }
    }
  }

  /** Interrupts {@code thread}, unless it may already be running the next attempt. */
  synchronized void interruptIfRunning(Thread thread) {
    if (!ended) {
      thread.interrupt();
    }
  }

  @Override
  public void onSourceFailure(String sourceWorkerId, String message) {
    sendReport(
        ExecutorReport.newBuilder()
            .setFetchFailed(
                FetchFailed.newBuilder()
                    .setReporter(getId())
                    .setSourceWorkerId(sourceWorkerId)
                    .setMessage(message)));
  }

  @Override
  public void onSinkFailure(Throwable failure) {
    synchronized (this) {
      if (sinkFailure == null) {
        sinkFailure = failure;
      }
    }
    cancelTask();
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

  private TaskResult runCancellably(Task created) {
    task = created;
    if (cancelled) {
      cancelTask();
    }
    return created.run();
  }

  private void cancelTask() {
    Task current = task;
    if (current != null) {
      current.cancel();
    }
    PartitionFetcher currentFetcher = fetcher;
    if (currentFetcher != null) {
      currentFetcher.close();
    }
  }

  private void reportOutput(ByteString text) {
    if (!text.isEmpty()) {
      sendReport(ExecutorReport.newBuilder().setTaskOutput(text));
    }
  }

  private synchronized void sendReport(ExecutorReport.Builder report) {
    if (!ended) {
      reports.accept(report.build());
    }
  }
}
