package dev.millrace.engine.memory;

/** The data path's memory for one slot. Buffers are allocated on demand and serve later tasks. */
public final class TaskMemory {
  private final long budgetBytes;

  public TaskMemory(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  public long getBudgetBytes() {
    return budgetBytes;
  }
}
