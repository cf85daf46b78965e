package dev.millrace.worker.core;

import dev.millrace.protocol.message.ExecutorCommand;
import org.jspecify.annotations.Nullable;

/**
 * Whether a group of reducers lends its slot to a map of its job. A lender keeps fetching into half
 * of its buffers, and runs no user code. See {@code journal/decisions/slot-lending.md}.
 */
final class SlotLoan {
  /** Of two lenders, the one in the later state is ready sooner. */
  enum State {
    /** The group is a map, or has fetched all of its input. */
    UNAVAILABLE,
    AVAILABLE,
    /** The executor has yet to free the memory, or to answer that the fetch has ended. */
    REQUESTED,
    LENT
  }

  /** The map that runs in the slot. */
  @Nullable Slot borrower;

  private State state;

  /** The memory stays free between loans, until the fetch ends. */
  private boolean hasFreedMemory;

  SlotLoan(boolean isReducer) {
    state = isReducer ? State.AVAILABLE : State.UNAVAILABLE;
  }

  State getState() {
    return state;
  }

  boolean hasFreedMemory() {
    return hasFreedMemory;
  }

  /** A group without a {@code thread} holds no memory, and lends its slot at once. */
  void requestSlot(@Nullable ThreadSession thread) {
    state = State.REQUESTED;
    if (thread == null) {
      handleAnswer(true);
    } else {
      thread.sendCommand(ExecutorCommand.newBuilder().setLendsSlot(true));
    }
  }

  void handleAnswer(boolean hasLentSlot) {
    if (state == State.REQUESTED) {
      state = hasLentSlot ? State.LENT : State.UNAVAILABLE;
      hasFreedMemory = hasLentSlot;
    }
  }

  void returnSlotIfUnused(@Nullable ThreadSession thread) {
    if (state == State.LENT && borrower == null) {
      state = State.AVAILABLE;
      if (thread != null) {
        thread.sendCommand(ExecutorCommand.newBuilder().setLendsSlot(false));
      }
    }
  }

  /** Returns whether the group has thereby taken back memory. */
  boolean endFetch() {
    boolean hadFreedMemory = hasFreedMemory;
    state = State.UNAVAILABLE;
    hasFreedMemory = false;
    return hadFreedMemory;
  }

  /** The group is going to fetch again in another executor. */
  void restartFetch() {
    state = borrower == null ? State.AVAILABLE : State.LENT;
    hasFreedMemory = borrower != null;
  }
}
