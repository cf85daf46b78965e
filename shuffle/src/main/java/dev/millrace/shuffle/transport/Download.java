package dev.millrace.shuffle.transport;

/** The writing of a shuffle file. Only a transfer from another worker receives and waits. */
public interface Download {
  default long getReceivedBytes() {
    return 0;
  }

  default long getWaitNanos() {
    return 0;
  }

  /** Makes the transfer end soon. It still calls back. */
  void cancel();
}
