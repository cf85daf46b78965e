package dev.millrace.worker.core;

import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.GroupMember;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.TransferKind;
import dev.millrace.protocol.message.TransferTotal;
import dev.millrace.worker.disk.DiskHealth;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives slots to groups of attempts in arrival order, within the memory of the worker's slots. A
 * map that finds none borrows one from reducers of its job that are fetching.
 */
final class AttemptQueue implements Slot.Listener {
  private final int slotCount;
  private final EventTime time;
  private final LeaderLink link;
  private final JobTable jobs;
  private final ExecutorPool pool;
  private final HeartbeatTransfers transfers;
  private final Deque<LocalGroup> queuedGroups = new ArrayDeque<>();

  /** It can change during an iteration, because an ended attempt makes room for the next. */
  private final List<Slot> slots = new CopyOnWriteArrayList<>();

  AttemptQueue(
      Register identity,
      EventTime time,
      ExecutorPool pool,
      LeaderLink link,
      JobTable jobs,
      HeartbeatTransfers transfers) {
    slotCount = identity.getSlotCount();
    this.time = time;
    this.pool = pool;
    this.link = link;
    this.jobs = jobs;
    this.transfers = transfers;
  }

  /** Returns the occupied slots. */
  List<Slot> getSlots() {
    return slots;
  }

  /** Returns the queued groups, and then those that occupy slots. */
  List<LocalGroup> listGroups() {
    List<LocalGroup> groups = new ArrayList<>(queuedGroups);
    slots.forEach(slot -> groups.add(slot.group));
    return groups;
  }

  /** Lists the groups in the order in which they get slots, as a registration must. */
  List<LocalGroup> listGroupsInSlotOrder() {
    Stream<Slot> ordered =
        slots.stream().sorted(Comparator.comparing(slot -> !slot.takesCapacity()));
    return Stream.concat(ordered.map(slot -> slot.group), queuedGroups.stream()).toList();
  }

  void startAttempt(LocalJob job, StartAttempt start) {
    if (!job.finishedAttempts.containsKey(start.getAttempt())
        && listGroups().stream().noneMatch(group -> group.getId().equals(start.getAttempt()))) {
      job.activeGroupCount++;
      if (start.getUsesExtraSlot()) {
        queuedGroups.addFirst(new LocalGroup(job, start));
      } else {
        queuedGroups.add(new LocalGroup(job, start));
      }
      prepareJob(job);
      assignGroups();
    }
  }

  void advanceTime(long elapsedMillis) {
    stopMembers((group, _) -> isBlockedByDisk(group), Failures.DISK_HUNG);
    pool.advanceTime(elapsedMillis);
    slots.forEach(slot -> slot.advanceTime(elapsedMillis));
    assignGroups(); // A slot may have been detached.
  }

  /** Until a group has reached its executor, nothing else enforces the task timeout. */
  private static boolean isBlockedByDisk(LocalGroup group) {
    long timeoutMillis = group.isSent ? 0 : group.job.definition.getNoProgressTimeoutMillis();
    return group.job.disks.usesDisk(
        group.getId(),
        disk -> disk.isHung() || (timeoutMillis > 0 && disk.blockedMillis() > timeoutMillis));
  }

  /** Adds what the running attempts have transferred since the previous call to the meter. */
  void measureTransfers() {
    for (LocalGroup group : listGroups()) {
      group.members.forEach(member -> group.measureTransfers(member, transfers));
    }
  }

  /**
   * Replaces all executors and installs the jobs again, because their files are on a failed disk.
   */
  void restartOnNewDisk() {
    jobs.invalidateInstallations();
    pool.killExecutors();
    slots.forEach(slot -> slot.abandonGroup(Failures.DISK_FAILED));
    listGroups().stream()
        .filter(group -> !group.job.isRemoved)
        .forEach(group -> prepareJob(group.job));
  }

  void cancelAttempt(AttemptId id) {
    jobs.discardFinishedAttempt(id);
    stopMembers((_, member) -> member.getId().equals(id), Failures.CANCELLED);
  }

  void changeReplicaHosts(GroupMember changed) {
    for (LocalGroup group : listGroups()) {
      LocalAttempt member = group.findMember(changed.getAttempt().getTaskIndex());
      if (member != null && member.getId().equals(changed.getAttempt())) {
        member.definition = changed;
        slots.forEach(slot -> slot.forwardReplicaHosts(member));
      }
    }
  }

  void removeJob(LocalJob job) {
    stopMembers((group, _) -> group.job.equals(job), Failures.CANCELLED);
    pool.removeJob(job);
    jobs.removeJob(job);
  }

  /** Ends the selected members with {@code failure}, the queued ones first. */
  private void stopMembers(BiPredicate<LocalGroup, LocalAttempt> filter, AttemptFailure failure) {
    for (LocalGroup group : listGroups()) {
      for (LocalAttempt member : group.listRunningMembers()) {
        if (filter.test(group, member)) {
          stopMember(group, member, failure);
        }
      }
    }
    assignGroups(); // The first queued group may have needed more slots than the next.
  }

  private void stopMember(LocalGroup group, LocalAttempt member, AttemptFailure failure) {
    for (Slot slot : slots) {
      if (group.equals(slot.group)) {
        slot.stopMember(member, failure);
        return;
      }
    }
    group.members.remove(member);
    jobs.recordEndedAttempt(
        group.job,
        AttemptEnded.newBuilder().setAttempt(member.getId()).setFailure(failure).build());
    if (group.members.isEmpty()) {
      queuedGroups.remove(group);
      jobs.deleteGroupFiles(group);
    }
  }

  private void prepareJob(LocalJob job) {
    jobs.prepareJob(
        job,
        failure ->
            failure.ifPresentOrElse(
                cause -> failUnsentAttempts(job, cause),
                () -> slots.forEach(Slot::runAttemptIfReady)));
  }

  void failUnsentAttempts(LocalJob job, AttemptFailure failure) {
    stopMembers((group, _) -> group.job.equals(job) && !group.isSent, failure);
  }

  @Override
  public void onJobNeeded(LocalJob job) {
    prepareJob(job);
  }

  @Override
  public void onSlotFreed(Slot slot) {
    slots.remove(slot);
    endLoan(slot);
    if (slot.loan.borrower != null) {
      endLoan(slot.loan.borrower);
    }
  }

  @Override
  public void onLoanAnswered() {
    assignGroups();
  }

  @Override
  public void onAttemptEnded(LocalGroup group, LocalAttempt member, AttemptEnded ended) {
    assignGroups(); // First, because the executor is idle until it gets the next attempt.
    group.measureTransfers(member, transfers);
    // The status needs only the reads.
    List<TransferTotal> reads =
        ended.getTransfersList().stream()
            .filter(total -> total.getKind() == TransferKind.BLOCK_READ)
            .toList();
    AttemptEnded.Builder report = ended.toBuilder().clearTransfers().addAllTransfers(reads);
    if (ended.hasFailure()
        && Failures.isPossibleDiskFailure(ended.getFailure())
        && group.job.disks.usesDisk(group.getId(), DiskHealth::isSuspect)) {
      report.setFailure(Failures.attributeToDisk(ended.getFailure()));
    }
    jobs.recordEndedAttempt(group.job, report.build());
  }

  @Override
  public void onGroupEnded(LocalGroup group) {
    assignGroups();
    jobs.deleteGroupFiles(group);
  }

  private void assignGroups() {
    for (Slot slot : slots) {
      if (slot.isSlowToStop()) {
        endLoan(slot);
      }
    }
    while (!queuedGroups.isEmpty() && hasRoomFor(queuedGroups.element())) {
      startGroup(queuedGroups.element(), null);
    }
    List<Slot> lenders = new ArrayList<>(slots);
    for (LocalGroup group : List.copyOf(queuedGroups)) {
      if (group.getId().getKind() == TaskKind.MAP
          && queuedGroups.contains(group)
          && hasRoomForThread()) {
        borrowSlot(group, lenders);
      }
    }
    slots.forEach(slot -> slot.loan.returnSlotIfUnused(slot.getThread()));
  }

  /** Removes one of {@code lenders}, and starts {@code map} in its slot once that has been lent. */
  private void borrowSlot(LocalGroup map, List<Slot> lenders) {
    Slot lender =
        lenders.stream()
            .filter(slot -> slot.group.job.equals(map.job) && !slot.group.isCancelled())
            .filter(slot -> slot.loan.borrower == null)
            .filter(slot -> slot.loan.getState() != SlotLoan.State.UNAVAILABLE)
            .max(Comparator.comparing(slot -> slot.loan.getState()))
            .orElse(null);
    if (lender == null) {
      return;
    }
    lenders.remove(lender);
    if (lender.loan.getState() == SlotLoan.State.AVAILABLE) {
      lender.loan.requestSlot(lender.getThread());
    }
    if (lender.loan.getState() == SlotLoan.State.LENT) {
      startGroup(map, lender);
    }
  }

  private void startGroup(LocalGroup group, @Nullable Slot lender) {
    queuedGroups.remove(group);
    var slot = new Slot(group, lender, time, pool, link, this);
    slots.add(slot);
    if (lender != null) {
      lender.loan.borrower = slot;
    }
    slot.runAttemptIfReady();
    pool.restoreSpares();
  }

  private static void endLoan(Slot borrower) {
    if (borrower.lender != null) {
      borrower.lender.loan.borrower = null;
      borrower.lender = null;
    }
  }

  /**
   * A cancelled group that is slow to stop, as in a write to a saturated disk, is detached: it
   * takes no slot.
   */
  private boolean hasRoomFor(LocalGroup group) {
    if (group.start.getUsesExtraSlot()) {
      return slots.stream().noneMatch(slot -> slot.group.start.getUsesExtraSlot());
    }
    long busyCount = 0;
    for (Slot slot : slots) {
      boolean isFree = slot.isDetachedFor(group.job) && slot.loan.borrower == null;
      busyCount += isFree || !slot.takesCapacity() ? 0 : countSlots(slot.group);
    }
    return hasRoomForThread() && (busyCount == 0 || busyCount + countSlots(group) <= slotCount);
  }

  /** Bounds the unshared executors too, each of which has one group. */
  private boolean hasRoomForThread() {
    return slots.stream().filter(slot -> !slot.group.start.getUsesExtraSlot()).count()
        < 2L * slotCount;
  }

  private int countSlots(LocalGroup group) {
    return pool.countSlots(group.job.definition.getTaskMemoryBytes());
  }
}
