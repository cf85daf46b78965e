package dev.millrace.storage.hdfs;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The latest tokens of {@link HdfsUser#issueCredentials} for a task's clients, which outlive any
 * one of them. It loads none of Hadoop's classes. Thread-safe.
 */
public final class TaskTokens {
  interface Listener {
    void acceptTokens(byte[] tokens) throws IOException;
  }

  private final List<Listener> listeners = new ArrayList<>();
  private byte[] tokens = {};

  /** Ignores an empty {@code replacement}. */
  public synchronized void replaceTokens(byte[] replacement) throws IOException {
    if (replacement.length > 0 && !Arrays.equals(tokens, replacement)) {
      tokens = replacement;
      for (Listener listener : listeners) {
        listener.acceptTokens(replacement);
      }
    }
  }

  synchronized void addListener(Listener listener) throws IOException {
    if (tokens.length > 0) {
      listener.acceptTokens(tokens);
    }
    listeners.add(listener);
  }
}
