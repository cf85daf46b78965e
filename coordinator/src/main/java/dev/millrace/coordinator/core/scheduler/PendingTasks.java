package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.view.AttemptReason;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/** The tasks of one stage that wait for a slot, indexed by the hosts that store their input. */
final class PendingTasks {
  final SequencedSet<Task> all = new LinkedHashSet<>();

  /** Tasks that no worker could read locally at some time since they were queued. */
  final SequencedSet<Task> withoutLocalWorker = new LinkedHashSet<>();

  final HostIndex<Task> byHost = new HostIndex<>();

  boolean isEmpty() {
    return all.isEmpty();
  }

  int size() {
    return all.size();
  }

  /** Queues a task unless it is queued. Repeated attempts go before first attempts. */
  void addTask(Task task, boolean hasLocalWorker, long nowMillis) {
    if (all.contains(task)) {
      return;
    }
    task.queuedMillis = nowMillis;
    boolean first = task.nextReason != AttemptReason.FIRST;
    insertTask(all, task, first);
    if (!hasLocalWorker) {
      insertTask(withoutLocalWorker, task, first);
    }
    task.hosts.forEach(host -> byHost.addElement(host, task, first));
  }

  /** Finds the tasks whose last local worker was on {@code host}. */
  void recheckLocality(String host, Set<String> healthyHosts) {
    byHost.getElements(host).stream()
        .filter(task -> Collections.disjoint(healthyHosts, task.hosts))
        .forEachOrdered(withoutLocalWorker::add);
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
