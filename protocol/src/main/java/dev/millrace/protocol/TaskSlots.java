package dev.millrace.protocol;

/** The accounting of task memory, on which the coordinator and the workers must agree. */
public final class TaskSlots {
  private TaskSlots() {}

  /** Returns the slots of one attempt. A {@code taskMemoryBytes} of 0 stands for one slot's. */
  public static int countSlots(long taskMemoryBytes, long slotMemoryBytes) {
    return slotMemoryBytes <= 0
        ? 1
        : Math.clamp(Math.ceilDiv(taskMemoryBytes, slotMemoryBytes), 1, Integer.MAX_VALUE / 2);
  }
}
