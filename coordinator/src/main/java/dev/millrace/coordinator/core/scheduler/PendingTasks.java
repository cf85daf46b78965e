package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.view.AttemptReason;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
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

  /**
   * Notes that {@code host} has no healthy worker any more. Its tasks move to the front on their
   * other hosts, because further failures could leave their splits without a replica.
   */
  void onHostDegraded(String host, Set<String> healthyHosts) {
    List<Task> tasks = List.copyOf(byHost.getElements(host));
    tasks.stream()
        .filter(task -> Collections.disjoint(healthyHosts, task.hosts))
        .forEachOrdered(withoutLocalWorker::add);
    tasks.reversed().forEach(this::moveToFrontOfHosts);
    all.stream()
        .takeWhile(task -> task.nextReason != AttemptReason.FIRST)
        .forEachOrdered(this::moveToFrontOfHosts);
  }

  void removeTask(Task task) {
    if (all.remove(task)) {
      withoutLocalWorker.remove(task);
      task.hosts.forEach(host -> byHost.removeElement(host, task));
    }
  }

  private void moveToFrontOfHosts(Task task) {
    task.hosts.forEach(host -> byHost.addElement(host, task, true));
  }

  private static void insertTask(SequencedSet<Task> queue, Task task, boolean first) {
    if (first) {
      queue.addFirst(task);
    } else {
      queue.addLast(task);
    }
  }
}
