package dev.millrace.runtime.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.format.record.TaskContext;
import dev.millrace.runtime.pipe.CommandRunner;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An interpreter that has imported the runtime but nothing of the job, and forks one job's tasks,
 * one at a time. millrace_fork.py has the protocol. Without it, a task starts its own interpreter.
 */
final class ForkServer implements AutoCloseable {
  private @Nullable Process process;
  private String descriptorDirectory = "";
  private boolean isUnsupported;

  /** Returns the server's {@code /proc/PID/fd}, after starting {@code command} if necessary. */
  Optional<String> findDescriptors(
      TaskContext context, CommandRunner runner, List<String> command) {
    if (!isUnsupported && (process == null || !process.isAlive())) {
      try {
        Process server = runner.startHelperProcess(command);
        process = server;
        while (server.isAlive() && server.getInputStream().available() == 0) {
          context.checkCancelled();
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
        }
        byte[] reply = server.getInputStream().readNBytes(server.getInputStream().available());
        descriptorDirectory = new String(reply, UTF_8);
        isUnsupported = !descriptorDirectory.matches("/proc/\\d+/fd");
      } catch (IOException _) {
        isUnsupported = true; // The task's own interpreter reports the cause.
      }
    }
    return isUnsupported ? Optional.empty() : Optional.of(descriptorDirectory);
  }

  /** Ends the server, which first reaps its task. The next task starts another one. */
  @Override
  public void close() {
    Process server = process;
    process = null;
    if (server != null) {
      try {
        server.getOutputStream().close();
        server.waitFor(1, TimeUnit.SECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      } catch (IOException _) {
        // It has exited.
      }
      server.destroyForcibly();
    }
  }
}
