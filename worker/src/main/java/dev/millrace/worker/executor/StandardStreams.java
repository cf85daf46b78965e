package dev.millrace.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;

/** Directs {@code System.out} and {@code System.err} to the output of the task that prints. */
final class StandardStreams {
  /** The process's own stream, which the worker reads. */
  static final PrintStream NATIVE_ERROR = System.err;

  private static final InheritableThreadLocal<OutputStream> TASK_OUTPUT =
      new InheritableThreadLocal<>() {
        @Override
        protected OutputStream initialValue() {
          return NATIVE_ERROR;
        }
      };

  /** A print call holds the stream's lock until it has passed on all of its bytes. */
  private static final PrintStream SHARED_STREAM =
      new PrintStream(new CallerOutput(), true, UTF_8) {
        @Override
        public void close() {} // Other tasks still need it.
      };

  private static final class CallerOutput extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      TASK_OUTPUT.get().write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      TASK_OUTPUT.get().write(bytes, offset, length);
    }
  }

  private StandardStreams() {}

  /**
   * Gives {@code taskOutput} what all threads print or, if {@code isShared}, what the calling
   * thread and its descendants do. Precedes each task, because an unshared one may replace the
   * streams.
   */
  static void redirectStreams(OutputStream taskOutput, boolean isShared) {
    if (isShared) {
      TASK_OUTPUT.set(taskOutput);
    }
    PrintStream stream = isShared ? SHARED_STREAM : new PrintStream(taskOutput, true, UTF_8);
    System.setOut(stream);
    System.setErr(stream);
  }
}
