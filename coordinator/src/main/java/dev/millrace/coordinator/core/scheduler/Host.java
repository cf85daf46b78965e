package dev.millrace.coordinator.core.scheduler;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The workers of one machine. They share its processors, disks and link. */
final class Host {
  final String name;

  /** In registration order. */
  final SequencedSet<Worker> workers = new LinkedHashSet<>();

  final SlotLimit slotLimit;

  /** The slots of all workers, and of those that are not spare. */
  int slotCount;

  int activeSlotCount;

  Host(String name, int processorCount) {
    this.name = name;
    slotLimit = new SlotLimit(processorCount);
  }
}
