package dev.millrace.systemtests.fault;

import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Runs an action once on the caller's thread, and then in the background until it is stopped. */
final class RepeatedAction {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private final CompletableFuture<Void> repetition;
  private volatile boolean stopped;

  RepeatedAction(IoAction action) throws IOException {
    action.run();
    repetition = CompletableFuture.runAsync(() -> repeatAction(action), Thread::startVirtualThread);
  }

  private void repeatAction(IoAction action) {
    try {
      while (!stopped) {
        Polling.sleep(INTERVAL);
        action.run();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void stop() {
    stopped = true;
    repetition.join();
  }
}
