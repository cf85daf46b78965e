package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.cluster.Worker;
import java.util.ArrayList;
import java.util.List;

/**
 * The attempts of one StartAttempt, which share their slots: a map, or a group of reduces for
 * consecutive partitions. A group fetches once, and then runs its members in order.
 */
public final class Assignment {
  private final JobWorker jobWorker;
  private final Stage stage;
  private final int initialMemberCount;
  private final long sequence;
  private final long startMillis;
  private final boolean usesExtraSlot;

  /** The attempts whose end the worker has not reported, in task order. */
  private final List<Attempt> members;

  private boolean isQueued = true;

  Assignment(List<Attempt> members, long sequence, long startMillis, boolean usesExtraSlot) {
    this.usesExtraSlot = usesExtraSlot;
    this.members = new ArrayList<>(members);
    this.sequence = sequence;
    this.startMillis = startMillis;
    jobWorker = members.getFirst().getJobWorker();
    stage = members.getFirst().getStage();
    initialMemberCount = members.size();
  }

  public Stage getStage() {
    return stage;
  }

  public Job getJob() {
    return stage.getJob();
  }

  public Worker getWorker() {
    return jobWorker.getWorker();
  }

  public int getSlotCount() {
    return jobWorker.getSlotsPerAttempt() - (usesExtraSlot ? 1 : 0);
  }

  /** Returns whether it exceeds its worker's slots by one. */
  public boolean usesExtraSlot() {
    return usesExtraSlot;
  }

  public int getInitialMemberCount() {
    return initialMemberCount;
  }

  /** Returns the number of earlier assignments of this leader. */
  public long getSequence() {
    return sequence;
  }

  /** Returns when it was sent or adopted. */
  public long getStartMillis() {
    return startMillis;
  }

  /** Returns whether it waits at its worker for a slot. */
  public boolean isQueued() {
    return isQueued;
  }

  /** Returns false once all members have ended. A cancelled one holds the slots a little longer. */
  public boolean isRunning() {
    return members.stream().anyMatch(Attempt::isRunning);
  }

  public boolean isFetching() {
    return !stage.isMap() && members.stream().anyMatch(Attempt::isFetching);
  }

  public List<Attempt> listRunningMembers() {
    return members.stream().filter(Attempt::isRunning).toList();
  }

  List<Attempt> getMembers() {
    return members;
  }

  void markDequeued() {
    isQueued = false;
  }
}
