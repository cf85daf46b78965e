package dev.millrace.worker.core;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.ExecutorCommand;
import dev.millrace.protocol.message.RunAttempt;
import dev.millrace.protocol.message.TaskAccount;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.storage.identity.OsAccount;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One executor, and all that it has been told. */
final class ExecutorSession {
  final ExecutorStarter.Handle process;
  final long heapBytes;

  /** The jobs that it knows, each with how much of the location list it has. */
  private final Map<LocalJob, LocationList.Position> sentLocations = new LinkedHashMap<>();

  /** Its tasks that need two executors, without epoch and number. */
  private final Set<AttemptId> verifiedTasks = new HashSet<>();

  private List<AttemptId> latestTasks = List.of();

  /** The user that it has become, if any. */
  private @Nullable OsAccount account;

  private int definedJobCount;
  private boolean holdsMemory;

  ExecutorSession(ExecutorStarter.Handle process, long heapBytes) {
    this.process = process;
    this.heapBytes = heapBytes;
  }

  @Nullable OsAccount getAccount() {
    return account;
  }

  /** Includes jobs that have ended. */
  int getDefinedJobCount() {
    return definedJobCount;
  }

  Set<LocalJob> getActiveJobs() {
    return sentLocations.keySet();
  }

  boolean hasRunAnyTask(List<AttemptId> tasks) {
    return !Collections.disjoint(latestTasks, tasks) || !Collections.disjoint(verifiedTasks, tasks);
  }

  /** A job's account is unknown until it is prepared, and differs if the user's groups changed. */
  boolean canRunAsUserOf(LocalJob job) {
    return account == null
        || (job.account == null
            ? account.name().equals(job.definition.getUser())
            : account.equals(job.account));
  }

  /** Sends a group, after whatever the executor lacks to run it. */
  void sendGroup(LocalGroup group) {
    LocalJob job = group.job;
    if (job.account != null && account == null) {
      account = job.account;
      process.send(ExecutorCommand.newBuilder().setBecomeUser(describeAccount(job.account)));
    }
    if (sentLocations.putIfAbsent(job, LocationList.Position.START) == null) {
      if (definedJobCount++ == 0) {
        process.takeNativeOutput(); // The JVM's start-up notices are not the task's output.
      }
      process.send(ExecutorCommand.newBuilder().setDefineJob(job.definition));
    }
    latestTasks = group.taskIds;
    if (group.start.getNeedsOtherExecutor()) {
      verifiedTasks.addAll(group.taskIds);
    }
    holdsMemory = true;
    group.minimizesMemory = job.memoryLimitedKinds.contains(group.getId().getKind());
    forwardLocations(group);
    process.send(
        ExecutorCommand.newBuilder()
            .setRunAttempt(
                RunAttempt.newBuilder()
                    .setStart(group.start)
                    .addAllMembers(group.members.stream().map(member -> member.definition).toList())
                    .setRepeated(group.isRepeated)
                    .setMinimizesMemory(group.minimizesMemory)
                    .setJobDirectory(job.disks.assignPaths(group.getId()).directory().toString())
                    .setStorageTokens(
                        Objects.requireNonNullElse(job.storageTokens, ByteString.empty()))));
  }

  /** Brings a reducer's location list up to date. */
  void forwardLocations(LocalGroup group) {
    if (!group.isCancelled() && group.getId().getKind() == TaskKind.REDUCE) {
      LocationList list = group.job.locations;
      LocationList.Position end = list.getEnd();
      LocationList.Position sent = sentLocations.replace(group.job, end);
      if (sent != null && !sent.equals(end)) {
        process.send(ExecutorCommand.newBuilder().setLocationDelta(list.createDelta(sent)));
      }
    }
  }

  void resetLocations() {
    for (LocalJob job : sentLocations.keySet()) {
      process.send(ExecutorCommand.newBuilder().setResetLocations(job.getKey()));
    }
    sentLocations.replaceAll((_, _) -> LocationList.Position.START);
  }

  void removeJob(LocalJob job) {
    verifiedTasks.removeIf(task -> task.getJob().equals(job.getKey()));
    if (sentLocations.remove(job) != null) {
      process.send(ExecutorCommand.newBuilder().setRemoveJob(job.getKey()));
    }
  }

  void releaseMemory() {
    if (holdsMemory) {
      holdsMemory = false;
      process.send(ExecutorCommand.newBuilder().setReleaseMemory(true));
    }
  }

  private static TaskAccount.Builder describeAccount(OsAccount account) {
    return TaskAccount.newBuilder()
        .setName(account.name())
        .setUserId(account.userId())
        .setGroupId(account.groupId())
        .addAllGroupIds(account.groupIds())
        .setHomeDirectory(account.homeDirectory());
  }
}
