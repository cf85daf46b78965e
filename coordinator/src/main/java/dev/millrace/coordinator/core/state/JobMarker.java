package dev.millrace.coordinator.core.state;

import dev.millrace.protocol.message.JobKey;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows another thread for which job the state machine is computing. It is the only part of the
 * core that other threads use, and no decision depends on it.
 */
public final class JobMarker {
  /** Unwinds the state machine. It is an error, so that it does not fail a job. */
  public static final class AbortedError extends Error {
    private static final long serialVersionUID = 1;
  }

  private volatile @Nullable JobKey currentJob;
  private volatile boolean isAborted;
  private volatile Runnable stepListener = () -> {};

  public void setStepListener(Runnable stepListener) {
    this.stepListener = stepListener;
  }

  /** Ends one step of work that is long but finite, so that the next has its own hang timeout. */
  public void endStep() {
    stepListener.run();
  }

  /** Returns the result of {@code action}, which runs with {@code job} as the current job. */
  public boolean runMarked(JobKey job, BooleanSupplier action) {
    if (isAborted) {
      throw new AbortedError();
    }
    JobKey outerJob = currentJob;
    currentJob = job;
    try {
      return action.getAsBoolean();
    } finally {
      currentJob = outerJob;
    }
  }

  public @Nullable JobKey getCurrentJob() {
    return currentJob;
  }

  /** Makes every later {@link #runMarked} throw, which ends an endless loop over jobs. */
  public void abortComputation() {
    isAborted = true;
  }
}
