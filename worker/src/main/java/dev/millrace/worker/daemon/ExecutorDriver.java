package dev.millrace.worker.daemon;

import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.storage.IoErrors;
import dev.millrace.storage.identity.OsAccount;
import dev.millrace.worker.core.ExecutorSize;
import dev.millrace.worker.core.ExecutorStarter;
import dev.millrace.worker.core.Failures;
import dev.millrace.worker.disk.DataDirectories;
import dev.millrace.worker.disk.UserDirectories;
import dev.millrace.worker.process.ExecutorLauncher;
import dev.millrace.worker.process.ExecutorProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts executor JVMs, and delivers their reports and exits as events. */
final class ExecutorDriver implements ExecutorStarter {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorDriver.class);

  /** A slot tries about once a second, and a damaged start-up cache fails only its first try. */
  private static final int MAX_FAILED_START_SECONDS = 10;

  private final EventDispatcher events;
  private final ExecutorLauncher launcher;
  private final DataDirectories disks;
  private volatile boolean hasStartedExecutor;

  /**
   * The distinct seconds in which a start has failed, which a pause of the worker does not add to.
   */
  private final Set<Long> failedStartSeconds = ConcurrentHashMap.newKeySet();

  ExecutorDriver(EventDispatcher events, ExecutorLauncher launcher, DataDirectories disks) {
    this.events = events;
    this.disks = disks;
    this.launcher = launcher;
  }

  @Override
  public Handle startExecutor(ExecutorSize size, Listener listener) {
    ExecutorProcess process = new ExecutorProcess(size);
    process.start(
        launcher,
        new ExecutorProcess.Listener() {
          private volatile boolean hasExited;

          @Override
          public void onReport(ExecutorReport report) {
            hasStartedExecutor = true;
            if (!report.getReplacementReason().isEmpty()) {
              LOG.info("Replacing an executor: {}", report.getReplacementReason());
            }
            if (report.hasFailure() && Failures.isPossibleDiskFailure(report.getFailure())) {
              disks.refreshHealth();
              disks.avoidFullDisks();
            }
            if (report.hasFailure()
                && (report.getFailure().getCause() == FailureCause.RESOURCE_ERROR
                    || report.getFailure().getCause() == FailureCause.WORKER_FAULT)) {
              disks.avoidNearlyFullDisks();
            }
            ExecutorReport accepted =
                report.hasResult()
                    ? takeMapOutput(
                        report,
                        () -> hasExited ? null : listener.planOutputMove(report.getThreadIndex()))
                    : report;
            events.runEvent(
                () -> {
                  if (!hasExited) {
                    listener.handleReport(accepted);
                  }
                });
          }

          @Override
          public void onExit(int exitCode) {
            hasExited = true;
            if (exitCode == Failures.FAILED_START_EXIT_CODE
                && failedStartSeconds.size() < MAX_FAILED_START_SECONDS) {
              failedStartSeconds.add(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime()));
            }
            if (events.callEvent(listener::isRunningAttempt)) {
              disks.refreshHealth();
            }
            String output = process.takeNativeOutput().toStringUtf8();
            events.runEvent(() -> listener.handleExit(exitCode, output));
            LOG.info(
                "An executor exited with code {}. {}",
                exitCode,
                output.replaceAll("\\p{Cntrl}+", " "));
          }
        });
    return process;
  }

  @Override
  public boolean isPermanentlyFailing() {
    return !hasStartedExecutor && failedStartSeconds.size() >= MAX_FAILED_START_SECONDS;
  }

  /** Returns {@code report}, or a failure if its output file cannot be moved. */
  private ExecutorReport takeMapOutput(
      ExecutorReport report, Supplier<@Nullable OutputMove> planner) {
    OutputMove move = events.callEvent(() -> Optional.ofNullable(planner.get())).orElse(null);
    if (move == null) {
      return report;
    }
    try {
      Files.move(move.source(), move.target(), StandardCopyOption.ATOMIC_MOVE);
      OsAccount owner = move.owner();
      if (owner != null && !UserDirectories.isOwnFile(move.target(), owner)) {
        throw new IOException("it is not a regular file of user " + owner.name());
      }
      return report;
    } catch (IOException e) {
      String message = "cannot store the map's output: " + IoErrors.describeFailure(e);
      return report.toBuilder()
          .setFailure(Failures.create(FailureCause.WORKER_FAULT, message))
          .build();
    }
  }
}
