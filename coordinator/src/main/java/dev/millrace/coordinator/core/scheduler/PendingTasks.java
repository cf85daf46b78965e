package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.view.AttemptReason;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The tasks of one stage that wait for a slot, indexed by the hosts that store their input. */
final class PendingTasks {
  final SequencedSet<Task> all = new LinkedHashSet<>();

  /** Tasks that no worker could read locally when they were queued. */
  final SequencedSet<Task> withoutLocalWorker = new LinkedHashSet<>();

  final HostIndex<Task> byHost = new HostIndex<>();

  boolean isEmpty() {
    return all.isEmpty();
  }

  int size() {
    return all.size();
  }

  /** Queues a task unless it is queued. Repeated attempts go before first attempts. */
  void addTask(Task task, boolean hasLocalWorker) {
    if (all.contains(task)) {
      return;
    }
    boolean first = task.nextReason != AttemptReason.FIRST;
    insertTask(all, task, first);
    if (!hasLocalWorker) {
      insertTask(withoutLocalWorker, task, first);
    }
    task.hosts.forEach(host -> byHost.addElement(host, task, first));
  }

  void removeTask(Task task) {
    if (all.remove(task)) {
      withoutLocalWorker.remove(task);
      task.hosts.forEach(host -> byHost.removeElement(host, task));
    }
  }

  private static void insertTask(SequencedSet<Task> queue, Task task, boolean first) {
    if (first) {
      queue.addFirst(task);
    } else {
      queue.addLast(task);
    }
  }
}
