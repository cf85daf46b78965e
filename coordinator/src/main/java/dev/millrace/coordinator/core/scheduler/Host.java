package dev.millrace.coordinator.core.scheduler;

import java.util.ArrayList;
import java.util.List;

/** The workers of one machine. They share its processors, disks and link. */
final class Host {
  /** From best to worst as a source of data. */
  enum Health {
    HEALTHY,
    SLOW,
    RESTARTING,
    SLOW_LINK,
    DOWN
  }

  final String name;

  /** The warmest at registration first, and otherwise in registration order. */
  final List<Worker> workers = new ArrayList<>();

  final SlotLimit slotLimit;

  /** The slots of all workers, and of those that are not spare. */
  int slotCount;

  int activeSlotCount;

  Host(String name, int processorCount) {
    this.name = name;
    slotLimit = new SlotLimit(processorCount);
  }

  Health getHealth() {
    if (workers.stream().allMatch(worker -> worker.silent)) {
      return Health.DOWN;
    }
    if (workers.stream().anyMatch(worker -> worker.problem == Worker.Problem.SLOW_SHUFFLE)) {
      return Health.SLOW_LINK;
    }
    return workers.stream().anyMatch(worker -> worker.isSuspect() && !worker.spare)
        ? Health.SLOW
        : Health.HEALTHY;
  }

  void addWorker(Worker worker) {
    int index = workers.size();
    while (index > 0 && workers.get(index - 1).earlierAttemptCount < worker.earlierAttemptCount) {
      index--;
    }
    workers.add(index, worker);
    slotCount += worker.slotCount;
  }

  void removeWorker(Worker worker) {
    workers.remove(worker);
    slotCount -= worker.slotCount;
  }
}
