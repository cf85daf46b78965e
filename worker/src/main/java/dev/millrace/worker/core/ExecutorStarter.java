package dev.millrace.worker.core;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.ExecutorCommand;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.storage.identity.OsAccount;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Starts executor processes. */
public interface ExecutorStarter {
  /** One executor, from its start to its exit. */
  interface Handle {
    /** Requires that the executor has reported {@code ready}. */
    void send(ExecutorCommand.Builder command);

    void kill();

    boolean isSuspended();

    /** Returns what the JVM itself has printed since the previous call. */
    ByteString takeNativeOutput();
  }

  /**
   * Moves a finished map's file to where its task can no longer replace it.
   *
   * @param owner the user that must own the file, if users are isolated
   */
  record OutputMove(Path source, Path target, @Nullable OsAccount owner) {}

  /** The events of one executor, in order. */
  interface Listener {
    /**
     * Precedes the report of a result. The driver executes the move before it delivers the report,
     * and delivers a failure instead if the move fails.
     */
    @Nullable OutputMove planOutputMove(int threadIndex);

    void handleReport(ExecutorReport report);

    /** Returns whether an exit of the executor would now fail an attempt. */
    boolean isRunningAttempt();

    /** Called exactly once, last. */
    void handleExit(int exitCode, String nativeOutput);
  }

  Handle startExecutor(ExecutorSize size, Listener listener);

  /** Returns whether no executor has ever started, and enough have failed that none will. */
  default boolean isPermanentlyFailing() {
    return false;
  }
}
