package dev.millrace.coordinator.core.graph;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pending tasks in order, at one reference for each. A task that stops being pending is dropped
 * when a scan reaches it, so a task may appear twice if it is queued again before that.
 */
public final class TaskQueue {
  private static final int MAX_SCANNED_TASKS = 32;

  private final Deque<Task> tasks = new ArrayDeque<>();
  private int insertionsSinceCompaction;

  public @Nullable Task findFirst() {
    while (!tasks.isEmpty() && !tasks.getFirst().isPending()) {
      tasks.removeFirst();
    }
    return tasks.peekFirst();
  }

  /**
   * Returns the earliest of the first few tasks with the highest score, or null if all scores are
   * negative. An infinite score ends the scan. If a scan finds none, the tasks that require another
   * worker move to the end, so that they hide no others.
   */
  public @Nullable Task findBest(ToDoubleFunction<Task> scorer) {
    List<Task> scanned = new ArrayList<>();
    Task best = null;
    double bestScore = -Double.MIN_VALUE;
    while (scanned.size() < MAX_SCANNED_TASKS
        && bestScore < Double.POSITIVE_INFINITY
        && findFirst() != null) {
      Task task = tasks.removeFirst();
      scanned.add(task);
      double score = scorer.applyAsDouble(task);
      if (score > bestScore) {
        best = task;
        bestScore = score;
      }
    }
    boolean isBlocked = best == null && findFirst() != null;
    for (Task task : scanned.reversed()) {
      if (isBlocked && task.requiresOtherWorker()) {
        tasks.addLast(task);
      } else {
        tasks.addFirst(task);
      }
    }
    return best;
  }

  Stream<Task> streamTasks() {
    return tasks.stream().filter(Task::isPending);
  }

  void addTask(Task task, boolean isFirst) {
    if (!isFirst) {
      tasks.addLast(task);
      return;
    }
    tasks.addFirst(task);
    if (++insertionsSinceCompaction > Math.max(MAX_SCANNED_TASKS, tasks.size() / 2)) {
      List<Task> remaining = tasks.stream().filter(Task::isPending).distinct().toList();
      tasks.clear();
      tasks.addAll(remaining);
      insertionsSinceCompaction = 0;
    }
  }
}
