package dev.millrace.engine.stage;

import dev.millrace.engine.program.TaskFailure;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies a step to buffers on another thread, and returns them in order. One thread calls it. */
final class BackgroundStage<B> implements AutoCloseable {
  private final Consumer<B> step;
  private final ExecutorService thread;
  private final Queue<Future<B>> pendingBuffers = new ArrayDeque<>();

  /** Belongs to the other thread. */
  private boolean hasFailed;

  private @Nullable Throwable failure;

  BackgroundStage(String threadName, Consumer<B> step) {
    this.step = step;
    thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(threadName).factory());
  }

  int getPendingCount() {
    return pendingBuffers.size();
  }

  void submitBuffer(B buffer) {
    pendingBuffers.add(thread.submit(() -> applyStep(buffer), buffer));
  }

  /** Waits for the oldest buffer. Once the step has failed, every call throws that failure. */
  B takeBuffer() {
    try {
      if (failure == null) {
        return pendingBuffers.remove().get();
      }
    } catch (ExecutionException e) {
      failure = e.getCause();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      failure = new TaskFailure(TaskFailure.Kind.CANCELLED, "The attempt was interrupted");
    }
    if (failure instanceof Error error) {
      throw error;
    }
    throw failure instanceof RuntimeException unchecked
        ? unchecked
        : new IllegalStateException(failure);
  }

  /** Interrupts the step, and waits until it has ended. */
  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }

  private void applyStep(B buffer) {
    if (!hasFailed) {
      hasFailed = true;
      step.accept(buffer);
      hasFailed = false;
    }
  }
}
