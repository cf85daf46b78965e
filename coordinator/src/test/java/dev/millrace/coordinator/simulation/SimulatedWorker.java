package dev.millrace.coordinator.simulation;

import dev.millrace.protocol.PartitionGroups;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptGroup;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.CopyEnded;
import dev.millrace.protocol.message.CopyOutput;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.GroupMember;
import dev.millrace.protocol.message.Heartbeat;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.MapResult;
import dev.millrace.protocol.message.OutputLost;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TransferKind;
import dev.millrace.protocol.message.TransferTotal;
import dev.millrace.protocol.message.WorkerMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A worker that follows the control protocol, with a disk that outlives its process. */
final class SimulatedWorker {
  static final long SLOT_MEMORY_BYTES = 1L << 30;
  private static final int MAX_REPORTED_PEERS = 8;
  private static final long LEADER_TIMEOUT_MILLIS = 2_500;

  /** What a restarted worker finds. */
  record Disk(Map<AttemptId, AttemptEnded> finished, Set<JobKey> jobs) {
    Disk() {
      this(new LinkedHashMap<>(), new LinkedHashSet<>());
    }

    Disk copy() {
      return new Disk(new LinkedHashMap<>(finished), new LinkedHashSet<>(jobs));
    }
  }

  final String id;
  SimulatedProcess process;
  Disk disk = new Disk();
  String buildId;
  int slotCount;
  int slowdown = 1;
  boolean inboundShuffleBlocked;
  boolean outboundShuffleBlocked;

  private final Simulation simulation;
  private final EventLoop loop;
  private final String host;
  private final Map<AttemptId, SimulatedAssignment> assignmentsByAttempt = new LinkedHashMap<>();
  private final Map<JobKey, SimulatedLocations> locations = new HashMap<>();
  private final Map<AttemptId, CopyOutput> copies = new HashMap<>();
  private SimulatedConnection connection;
  private long incarnation;
  private long startedAttemptCount;
  private long lastMessageMillis;
  private int heartbeatIntervalMillis = 200;
  private int highestEpoch;

  SimulatedWorker(Simulation simulation, String id, String host) {
    this.host = host;
    this.simulation = simulation;
    this.id = id;
    loop = simulation.loop;
    slotCount = 1 + loop.random.nextInt(3);
    startProcess();
  }

  void startProcess() {
    process = new SimulatedProcess(loop, id);
    incarnation = loop.random.nextLong();
    buildId = simulation.upgrades.getInstalledBuildId();
    highestEpoch = 0;
    startedAttemptCount = 0;
    process.scheduleAction(loop.random.nextInt(200), this::sendHeartbeat);
  }

  void killProcess() {
    process.kill();
    assignmentsByAttempt.clear();
    copies.clear();
    if (loop.drawBoolean(0.3)) {
      connection = null; // The machine is gone, and nothing closes its socket.
    }
    disconnect();
  }

  void disconnect() {
    if (connection != null) {
      connection.closeFromWorker();
      connection = null;
    }
  }

  boolean isClean() {
    return assignmentsByAttempt.isEmpty() && disk.finished().isEmpty() && disk.jobs().isEmpty();
  }

  boolean canReach(SimulatedWorker source) {
    return source.equals(this)
        || (source.process.isRunning() && !source.inboundShuffleBlocked && !outboundShuffleBlocked);
  }

  /** Returns a map's output, or reports it as lost and returns null. */
  MapResult serveOutput(AttemptId attempt) {
    AttemptEnded ended = disk.finished().get(attempt);
    if (ended == null) {
      sendMessage(
          WorkerMessage.newBuilder().setOutputLost(OutputLost.newBuilder().setAttempt(attempt)));
      return null;
    }
    if (ended.getIsCopy()) {
      simulation.countEvent("reads of copied map outputs");
    }
    return ended.getResult().getMap();
  }

  SimulatedLocations getLocations(JobKey job) {
    return locations.computeIfAbsent(job, _ -> new SimulatedLocations());
  }

  void sendMessage(WorkerMessage.Builder message) {
    if (connection != null) {
      connection.sendToLeader(message.build());
    }
  }

  void endAttempt(AttemptEnded ended) {
    assignmentsByAttempt.remove(ended.getAttempt()).removeMember(ended.getAttempt());
    if (ended.hasResult()) {
      disk.finished().put(ended.getAttempt(), ended);
    }
    sendMessage(WorkerMessage.newBuilder().setAttemptEnded(ended));
    startQueuedAttempts();
  }

  void onConnectionClosed(SimulatedConnection closed) {
    if (closed.equals(connection)) {
      disconnect();
    }
  }

  void receiveMessage(SimulatedConnection sender, CoordinatorMessage message) {
    if (!sender.equals(connection)) {
      return;
    }
    lastMessageMillis = loop.getMillis();
    switch (message.getBodyCase()) {
      case REGISTERED -> {
        if (message.getRegistered().getEpoch() < highestEpoch) {
          disconnect();
        } else {
          highestEpoch = message.getRegistered().getEpoch();
          locations.clear();
        }
      }
      case REFUSED -> disconnect();
      case PING -> heartbeatIntervalMillis = message.getPing().getHeartbeatIntervalMillis();
      case DEFINE_JOB -> disk.jobs().add(message.getDefineJob().getJob());
      case START_ATTEMPT -> startAssignment(message.getStartAttempt());
      case CANCEL_ATTEMPT -> cancelAttempt(message.getCancelAttempt().getAttempt());
      case COPY_OUTPUT -> startCopy(message.getCopyOutput());
      case LOCATION_HINT -> requestLocations(message.getLocationHint().getJob());
      case LOCATION_DELTA -> {
        JobKey job = message.getLocationDelta().getJob();
        if (!getLocations(job).applyDelta(message.getLocationDelta())) {
          requestLocations(job);
        }
      }
      case REMOVE_JOB -> {
        JobKey job = message.getRemoveJob().getJob();
        disk.jobs().remove(job);
        copies.keySet().removeIf(attempt -> attempt.getJob().equals(job));
        disk.finished().keySet().removeIf(attempt -> attempt.getJob().equals(job));
        assignmentsByAttempt.keySet().stream()
            .filter(attempt -> attempt.getJob().equals(job))
            .toList()
            .forEach(this::cancelAttempt);
      }
      default -> throw new IllegalStateException("Unexpected message " + message);
    }
  }

  private void startAssignment(StartAttempt start) {
    startedAttemptCount++;
    List<AttemptId> ids =
        PartitionGroups.listMembers(start).stream().map(GroupMember::getAttempt).toList();
    SimulatedAssignment assignment =
        new SimulatedAssignment(simulation, this, ids, start.getUsesExtraSlot());
    for (int index = 0; index < ids.size(); index++) {
      // A real worker derives each member's partition from its position in the fetched range.
      Invariant.P1_OUTPUT_EQUALS_SEQUENTIAL_RUN.check(
          ids.get(index).getTaskIndex() == ids.getFirst().getTaskIndex() + index,
          () -> "the partitions of a group are not consecutive: " + ids);
      assignmentsByAttempt.put(ids.get(index), assignment);
    }
    startQueuedAttempts();
  }

  private void startCopy(CopyOutput copy) {
    copies.put(copy.getInventoryEntry().getAttempt(), copy);
    process.scheduleAction(loop.random.nextInt(300) * (long) slowdown, () -> finishCopy(copy));
  }

  private void finishCopy(CopyOutput copy) {
    AttemptId attempt = copy.getInventoryEntry().getAttempt();
    if (!copies.remove(attempt, copy)) {
      return;
    }
    SimulatedWorker source = simulation.getWorker(copy.getSource().getWorkerId());
    MapResult content = canReach(source) ? source.serveOutput(attempt) : null;
    if (content != null) {
      // Here the result also stands for the file's content.
      disk.finished()
          .putIfAbsent(
              attempt,
              copy.getInventoryEntry().toBuilder()
                  .setResult(AttemptResult.newBuilder().setMap(content))
                  .build());
    }
    sendMessage(
        WorkerMessage.newBuilder()
            .setCopyEnded(
                CopyEnded.newBuilder().setAttempt(attempt).setSucceeded(content != null)));
  }

  private void requestLocations(JobKey job) {
    sendMessage(
        WorkerMessage.newBuilder().setLocationRequest(getLocations(job).requestRemainder(job)));
  }

  private void cancelAttempt(AttemptId attempt) {
    disk.finished().remove(attempt);
    copies.remove(attempt);
    if (assignmentsByAttempt.containsKey(attempt)) {
      if (assignmentsByAttempt.get(attempt).members.size() > 1) {
        simulation.countEvent("cancelled group members");
      }
      failAttempt(attempt, FailureCause.CANCELLED);
    }
  }

  void failAttempt(AttemptId attempt, FailureCause cause) {
    endAttempt(
        AttemptEnded.newBuilder()
            .setAttempt(attempt)
            .setFailure(AttemptFailure.newBuilder().setCause(cause))
            .build());
  }

  private List<SimulatedAssignment> listAssignments() {
    return assignmentsByAttempt.values().stream().distinct().toList();
  }

  private void startQueuedAttempts() {
    listAssignments().stream()
        .filter(assignment -> assignment.usesExtraSlot)
        .findFirst()
        .ifPresent(SimulatedAssignment::startIfQueued);
    int busyCount = 0;
    for (SimulatedAssignment assignment : listAssignments()) {
      if (assignment.usesExtraSlot) {
        continue;
      }
      if (busyCount > 0 && busyCount + assignment.countSlots() > slotCount) {
        return;
      }
      busyCount += assignment.countSlots();
      assignment.startIfQueued();
    }
  }

  private void sendHeartbeat() {
    process.scheduleAction(heartbeatIntervalMillis, this::sendHeartbeat);
    if (connection == null) {
      connect();
    } else if (loop.getMillis() - lastMessageMillis > LEADER_TIMEOUT_MILLIS) {
      disconnect();
    } else {
      Heartbeat.Builder heartbeat = Heartbeat.newBuilder().setFreeDiskBytes(1L << 40);
      listAssignments().forEach(assignment -> assignment.addProgress(heartbeat));
      if (!assignmentsByAttempt.isEmpty()) {
        simulation.workers.stream()
            .limit(MAX_REPORTED_PEERS)
            .forEach(peer -> heartbeat.addTransfers(describeTransfer(peer)));
      }
      sendMessage(WorkerMessage.newBuilder().setHeartbeat(heartbeat));
    }
  }

  /** Makes the links of a slow worker look slow, so that its outputs are replaced. */
  private TransferTotal describeTransfer(SimulatedWorker peer) {
    return TransferTotal.newBuilder()
        .setKind(TransferKind.SHUFFLE_FETCH)
        .setPeerHost(peer.host)
        .setPeerWorkerId(peer.id)
        .setByteCount((1 << 20) / Math.max(slowdown, peer.slowdown))
        .setWaitNanos(heartbeatIntervalMillis * 1_000_000L)
        .build();
  }

  private void connect() {
    SimulatedLeader leader = simulation.drawLeader();
    if (leader != null) {
      connection = new SimulatedConnection(simulation, this, leader);
      List<AttemptGroup> groups =
          listAssignments().stream()
              .filter(assignment -> assignment.members.size() > 1)
              .map(
                  assignment -> AttemptGroup.newBuilder().addAllMembers(assignment.members).build())
              .toList();
      groups.forEach(_ -> simulation.countEvent("registered groups"));
      lastMessageMillis = loop.getMillis();
      sendMessage(
          WorkerMessage.newBuilder()
              .setRegister(
                  Register.newBuilder()
                      .setWorkerId(id)
                      .setIncarnation(incarnation)
                      .setBuildId(buildId)
                      .setHost(host)
                      .setStartedAttemptCount(startedAttemptCount)
                      .setSlotCount(slotCount)
                      .setTaskMemoryBytes(SLOT_MEMORY_BYTES)
                      .addAllGroups(groups)
                      .addAllRunning(assignmentsByAttempt.keySet())
                      .addAllFinished(disk.finished().values())
                      .addAllJobs(disk.jobs())));
    }
  }
}
