package dev.millrace.shuffle.client;

import dev.millrace.shuffle.transport.ShuffleLimits;
import java.io.DataInputStream;
import java.io.IOException;

/**
 * Adds up the time in which one request waits for the link to its source, and not for the source's
 * disk or storage. It starts waiting. Thread-safe.
 */
final class WaitTimer {
  private long waitStartNanos = System.nanoTime();
  private long finishedWaitNanos;
  private boolean isWaiting = true;
  private volatile boolean isSourceWaiting;
  private volatile long partStartNanos;

  /** Reads the position of a part, and leaves out the waits that the source announces before it. */
  int readAfterSourceWaits(DataInputStream input) throws IOException {
    partStartNanos = System.nanoTime();
    int position = input.readInt();
    while (position == ShuffleLimits.SOURCE_WAIT_POSITION) {
      isSourceWaiting = true;
      position = input.readInt();
    }
    isSourceWaiting = false;
    return position;
  }

  /**
   * Returns for how long the next part has been awaited if the source has announced a wait, or 0.
   */
  long getSourceWaitNanos() {
    return isSourceWaiting ? System.nanoTime() - partStartNanos : 0;
  }

  synchronized void startWaiting() {
    if (!isWaiting) {
      isWaiting = true;
      waitStartNanos = System.nanoTime();
    }
  }

  synchronized void stopWaiting() {
    finishedWaitNanos = getWaitNanos();
    isWaiting = false;
  }

  synchronized boolean isWaiting() {
    return isWaiting;
  }

  synchronized long getWaitNanos() {
    return finishedWaitNanos
        + (isWaiting && !isSourceWaiting ? System.nanoTime() - waitStartNanos : 0);
  }
}
