package dev.millrace.coordinator.simulation;

import java.util.ArrayDeque;
import java.util.Queue;

/** One life of a process. Its actions wait while it is paused and are dropped once it is killed. */
final class SimulatedProcess {
  final String name;
  private final EventLoop loop;
  private final Queue<Runnable> backlog = new ArrayDeque<>();
  private boolean alive = true;
  private boolean paused;
  private Coroutine current;

  SimulatedProcess(EventLoop loop, String name) {
    this.loop = loop;
    this.name = name;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isRunning() {
    return alive && !paused;
  }

  void scheduleAction(long delayMillis, Runnable action) {
    loop.scheduleAction(
        delayMillis,
        () -> {
          if (isRunning()) {
            action.run();
          } else if (alive) {
            backlog.add(action);
          }
        });
  }

  void startThread(Runnable body) {
    scheduleResumption(0, new Coroutine(body));
  }

  /** Blocks the calling simulated thread. It never returns if the process is killed. */
  void sleep(long millis) {
    scheduleResumption(millis, current);
    Coroutine.suspend();
  }

  void kill() {
    loop.traceEvent(name, "is killed", "");
    alive = false;
  }

  void pause(long millis) {
    if (!isRunning()) {
      return;
    }
    loop.traceEvent(name, "pauses for", millis);
    paused = true;
    loop.scheduleAction(
        millis,
        () -> {
          paused = false;
          while (isRunning() && !backlog.isEmpty()) {
            backlog.remove().run();
          }
        });
  }

  private void scheduleResumption(long delayMillis, Coroutine coroutine) {
    scheduleAction(
        delayMillis,
        () -> {
          current = coroutine;
          coroutine.resume();
        });
  }
}
