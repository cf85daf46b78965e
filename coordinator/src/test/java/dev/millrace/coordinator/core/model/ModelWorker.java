package dev.millrace.coordinator.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.Event;
import dev.millrace.protocol.TaskSlots;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptGroup;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.CopyEnded;
import dev.millrace.protocol.message.CopyOutput;
import dev.millrace.protocol.message.DiskActivity;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.GroupMember;
import dev.millrace.protocol.message.Heartbeat;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationHint;
import dev.millrace.protocol.message.OutputLost;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TransferKind;
import dev.millrace.protocol.message.TransferTotal;
import dev.millrace.protocol.message.WorkerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A worker that follows the control protocol and spends virtual time on its attempts. */
public final class ModelWorker {
  public static final long SLOT_MEMORY_BYTES = 1L << 30;

  /** A frozen executor keeps its slot for this long, even if its attempt is cancelled. */
  private static final long SUSPENSION_TIMEOUT_MILLIS = 10_000;

  // A throttled disk pauses at times, and then catches up.
  private static final int DISK_GAP_MILLIS = 450;
  private static final int MEAN_MILLIS_BETWEEN_DISK_GAPS = 3_000;

  record Location(AttemptId attempt, @Nullable ModelWorker source) {}

  /** The worker's copy of a job's location list. */
  static final class Locations {
    final List<Location> entries = new ArrayList<>();
    private final List<ModelWorker> sources = new ArrayList<>();
    private final Map<Integer, Location> currentLocations = new HashMap<>();

    void addEntry(Location entry) {
      entries.add(entry);
      currentLocations.put(entry.attempt().getTaskIndex(), entry);
    }

    boolean isCurrent(AttemptId attempt, ModelWorker source) {
      return new Location(attempt, source).equals(currentLocations.get(attempt.getTaskIndex()));
    }
  }

  public final String id;
  public final String host;
  public long diskCapacityBytes = 1L << 40;

  /** Takes effect at its next registration. */
  public long slotMemoryBytes = SLOT_MEMORY_BYTES;

  public double cpuSlowdown = 1;
  public double diskSlowdown = 1;
  public double linkSlowdown = 1;

  public double outboundSlowdown = 1;
  public double inboundSlowdown = 1;

  /** The requests at its disk that no transfer reports, such as those of paging. */
  public int hiddenDiskRequestCount;

  /** Every command to start an attempt that it has received. */
  public final List<StartAttempt> receivedStarts = new ArrayList<>();

  final SharedRate disk = new SharedRate();
  final SharedRate outbound = new SharedRate();
  final SharedRate inbound = new SharedRate();
  final ModelPageCache pageCache = new ModelPageCache(disk);

  /** A paused worker keeps its connection open, and neither works nor sends. */
  public boolean paused;

  /** The location entries that came from the coordinator and not from a peer. */
  public int directLocationCount;

  public int locationDeltaCount;

  private final ModelCluster cluster;
  private final int slotCount;
  private final List<ModelAttempt> attempts = new ArrayList<>();
  private final Map<AttemptId, AttemptEnded> finished = new LinkedHashMap<>();
  private final Map<CopyOutput, Double> receivedBytesByCopy = new LinkedHashMap<>();
  private final Set<JobKey> jobs = new LinkedHashSet<>();
  private final Set<JobKey> warmJobs = new HashSet<>();
  private final Map<JobKey, Locations> locations = new HashMap<>();
  private final Queue<CoordinatorMessage> inbox = new ArrayDeque<>();
  private boolean alive = true;
  private long startedAttemptCount;
  private long incarnation;
  private long connectionId = -1;
  private int heartbeatIntervalMillis = 200;
  private long nextHeartbeatMillis;
  private long diskGapEndMillis;
  private long reportedDiskStepCount;
  private long reportedDiskBytes;
  private boolean hasReadMapOutputInStep;

  /** How much of each block the page cache holds, the least recently read first. */
  private final SequencedMap<String, Double> cachedBytesByBlock = new LinkedHashMap<>();

  /** What has arrived since the last heartbeat. */
  private final Map<String, TransferTotal.Builder> transfers = new LinkedHashMap<>();

  ModelWorker(ModelCluster cluster, String id, String host, int slotCount) {
    this.cluster = cluster;
    this.id = id;
    this.host = host;
    this.slotCount = slotCount;
  }

  public void killProcess() {
    closeConnection();
    alive = false;
    attempts.clear();
    receivedBytesByCopy.clear();
    warmJobs.clear();
    startedAttemptCount = 0;
  }

  public void restartProcess(boolean keepDisk) {
    alive = true;
    paused = false;
    incarnation++;
    if (!keepDisk) {
      finished.clear();
      jobs.clear();
    }
  }

  /** Closes the control connection; a live worker opens another in its next step. */
  public void closeConnection() {
    cluster.closeConnection(connectionId);
    connectionId = -1;
    inbox.clear();
  }

  /** Deletes one map output and reports it as corrupt. */
  public void corruptOutput() {
    AttemptId lost = finished.keySet().iterator().next();
    finished.remove(lost);
    sendMessage(WorkerMessage.newBuilder().setOutputLost(OutputLost.newBuilder().setAttempt(lost)));
  }

  public long getFreeDiskBytes() {
    return Math.max(
        0,
        diskCapacityBytes
            - finished.values().stream()
                .mapToLong(ended -> ended.getResult().getMap().getStoredBytes())
                .sum());
  }

  public long countCopies() {
    return finished.values().stream().filter(AttemptEnded::getIsCopy).count();
  }

  public boolean hasJobState() {
    return !jobs.isEmpty() || !finished.isEmpty() || !attempts.isEmpty();
  }

  public void deliverMessage(CoordinatorMessage message) {
    inbox.add(message);
  }

  public void sendMessage(WorkerMessage.Builder message) {
    cluster.postEvent(new Event.MessageReceived(connectionId, message.build()));
  }

  boolean isServing() {
    return alive && !paused;
  }

  @Nullable AttemptEnded findOutput(AttemptId attempt) {
    return finished.get(attempt);
  }

  Locations getLocations(JobKey job) {
    return locations.computeIfAbsent(job, _ -> new Locations());
  }

  /** Starts the first running reducer again, as after it has exhausted a used executor. */
  public void repeatReducer() {
    attempts.getFirst().discardFetchedSegments();
  }

  /** Stops the first running attempt, as if its executor had been suspended. */
  public void freezeExecutor() {
    attempts.getFirst().freeze();
  }

  /**
   * Returns the bytes that one request for map output moves to {@code receiver} in this step.
   *
   * @param readAmplification the bytes of disk time for each byte that is not cached
   */
  double serveMapOutput(ModelWorker receiver, double maxBytes, double readAmplification) {
    double diskCost = pageCache.getMissFraction() * readAmplification;
    double readBytes = diskCost > 0 ? Math.min(maxBytes, disk.getShare() / diskCost) : maxBytes;
    double byteCount = equals(receiver) ? readBytes : sendBytes(receiver, readBytes);
    if (diskCost > 0) {
      disk.addUse(byteCount * diskCost);
      boolean isFirstWait = byteCount == readBytes && !hasReadMapOutputInStep;
      hasReadMapOutputInStep |= isFirstWait;
      addTransfer(
          TransferKind.SHUFFLE_READ,
          "",
          "",
          byteCount * diskCost,
          isFirstWait ? ModelCluster.STEP_MILLIS : 0);
    }
    return byteCount;
  }

  private double sendBytes(ModelWorker receiver, double maxBytes) {
    double byteCount =
        Math.min(maxBytes, Math.min(outbound.getShare(), receiver.inbound.getShare()));
    outbound.addUse(byteCount);
    receiver.inbound.addUse(byteCount);
    return byteCount;
  }

  /** Returns the bytes of a block that {@code reader} gets in this step. */
  double serveBlock(String blockId, double offset, double maxBytes, ModelWorker reader) {
    double cachedBytes = cachedBytesByBlock.getOrDefault(blockId, 0.0);
    double byteCount = Math.min(maxBytes, Math.max(0, cachedBytes - offset) + disk.getShare());
    byteCount = reader.host.equals(host) ? byteCount : sendBytes(reader, byteCount);
    double diskBytes = Math.min(byteCount, offset + byteCount - cachedBytes);
    if (diskBytes > 0) {
      disk.addUse(diskBytes);
    }
    cachedBytesByBlock.putLast(blockId, Math.max(cachedBytes, offset + byteCount));
    if (cachedBytesByBlock.size() > cluster.cachedBlockCount) {
      cachedBytesByBlock.pollFirstEntry();
    }
    return byteCount;
  }

  boolean isCached(String blockId) {
    return cachedBytesByBlock.containsKey(blockId);
  }

  void addTransfer(TransferKind kind, ModelWorker peer, double byteCount, int waitMillis) {
    addTransfer(kind, peer.host, peer.id, byteCount, waitMillis);
  }

  void addTransfer(
      TransferKind kind, String peerHost, String peerId, double byteCount, int waitMillis) {
    TransferTotal.Builder total =
        transfers.computeIfAbsent(
            kind + peerHost + peerId,
            _ ->
                TransferTotal.newBuilder()
                    .setKind(kind)
                    .setPeerHost(peerHost)
                    .setPeerWorkerId(peerId));
    total
        .setByteCount(total.getByteCount() + (long) byteCount)
        .setWaitNanos(total.getWaitNanos() + waitMillis * 1_000_000L);
  }

  void startStep(int stepMillis) {
    if (cluster.hasDiskLimit()
        && cluster.getNowMillis() >= diskGapEndMillis + DISK_GAP_MILLIS
        && cluster.random.nextInt(MEAN_MILLIS_BETWEEN_DISK_GAPS / stepMillis) == 0) {
      diskGapEndMillis = cluster.getNowMillis() + DISK_GAP_MILLIS;
    }
    long sinceGapMillis = cluster.getNowMillis() - diskGapEndMillis;
    double burstFactor = sinceGapMillis < 0 ? 0.001 : sinceGapMillis < DISK_GAP_MILLIS ? 2 : 1;
    disk.startStep(burstFactor * stepMillis * cluster.diskBytesPerMilli / diskSlowdown);
    pageCache.writeBack();
    for (int index = 0; index < hiddenDiskRequestCount; index++) {
      disk.addUse(disk.getShare());
    }
    hasReadMapOutputInStep = false;
    outbound.startStep(stepMillis * cluster.outboundRate.applyAsDouble(this) / outboundSlowdown);
    inbound.startStep(stepMillis * cluster.inboundRate.applyAsDouble(this) / inboundSlowdown);
  }

  void advanceTime(int stepMillis) {
    if (!isServing()) {
      return;
    }
    if (connectionId < 0) {
      openConnection();
    }
    for (ModelAttempt attempt : listRunningAttempts()) {
      if (attempt.advanceTime(stepMillis)) {
        endAttempt(attempt, attempt.buildOutcome());
      }
    }
    List.copyOf(receivedBytesByCopy.keySet()).forEach(copy -> advanceCopy(copy, stepMillis));
    while (!inbox.isEmpty() && !isAwaitingPeer(inbox.element())) {
      handleMessage(inbox.remove());
    }
    if (cluster.getNowMillis() >= nextHeartbeatMillis) {
      nextHeartbeatMillis = cluster.getNowMillis() + heartbeatIntervalMillis;
      sendMessage(
          WorkerMessage.newBuilder()
              .setHeartbeat(
                  Heartbeat.newBuilder()
                      .setFreeDiskBytes(getFreeDiskBytes())
                      .setDiskActivity(takeDiskActivity())
                      .addAllTransfers(
                          transfers.values().stream().map(TransferTotal.Builder::build).toList())
                      .addAllAttempts(
                          listRunningAttempts().stream()
                              .flatMap(attempt -> attempt.group.stream())
                              .map(ModelAttempt::buildProgress)
                              .toList())));
      transfers.clear();
    }
  }

  private DiskActivity.Builder takeDiskActivity() {
    long byteCount = (long) disk.getTotalBytes() - reportedDiskBytes;
    long stepCount = disk.getSaturatedStepCount() - reportedDiskStepCount;
    reportedDiskBytes += byteCount;
    reportedDiskStepCount += stepCount;
    return DiskActivity.newBuilder()
        .setElapsedMillis(heartbeatIntervalMillis)
        .setBusyMillis(stepCount * ModelCluster.STEP_MILLIS)
        .setByteCount(byteCount)
        .setRequestCount(byteCount >> 17);
  }

  private void startCopy(CopyOutput copy) {
    AttemptId attempt = copy.getInventoryEntry().getAttempt();
    if (cluster.getJob(attempt.getJob()).copiesSucceed) {
      receivedBytesByCopy.put(copy, 0.0);
    } else {
      endCopy(attempt, false);
    }
  }

  private void advanceCopy(CopyOutput copy, int stepMillis) {
    AttemptEnded entry = copy.getInventoryEntry();
    ModelWorker source = cluster.getWorker(copy.getSource().getWorkerId());
    if (!source.isServing() || cluster.isFetchBlocked.test(this, source)) {
      return;
    }
    double bytes =
        source.sendBytes(
            this,
            stepMillis * cluster.copyWriteRate.applyAsDouble(this) / receivedBytesByCopy.size());
    addTransfer(TransferKind.SHUFFLE_FETCH, source, bytes, stepMillis);
    if (receivedBytesByCopy.merge(copy, bytes, Double::sum)
        >= (double) entry.getResult().getMap().getStoredBytes()) {
      receivedBytesByCopy.remove(copy);
      boolean succeeded = source.findOutput(entry.getAttempt()) != null;
      if (succeeded) {
        finished.putIfAbsent(entry.getAttempt(), entry);
      }
      endCopy(entry.getAttempt(), succeeded);
    }
  }

  private void endCopy(AttemptId attempt, boolean succeeded) {
    sendMessage(
        WorkerMessage.newBuilder()
            .setCopyEnded(CopyEnded.newBuilder().setAttempt(attempt).setSucceeded(succeeded)));
  }

  private List<ModelAttempt> listRunningAttempts() {
    List<ModelAttempt> running = new ArrayList<>();
    int freeCount = slotCount;
    for (ModelAttempt attempt : attempts) {
      if (!attempt.group.getFirst().equals(attempt)) {
        continue;
      }
      if (attempt.usesExtraSlot) {
        running.add(attempt);
        continue;
      }
      freeCount -=
          TaskSlots.countSlots(
              cluster.getJob(attempt.id.getJob()).request.getTaskMemoryBytes(), SLOT_MEMORY_BYTES);
      if (freeCount >= 0) {
        running.add(attempt);
      }
    }
    return running;
  }

  private List<AttemptGroup> listGroups() {
    return attempts.stream()
        .map(attempt -> attempt.group.stream().map(member -> member.id).toList())
        .filter(ids -> ids.size() > 1)
        .distinct()
        .map(ids -> AttemptGroup.newBuilder().addAllMembers(ids).build())
        .toList();
  }

  private void startGroup(StartAttempt start) {
    List<ModelAttempt> group = new ArrayList<>();
    group.add(
        new ModelAttempt(cluster, this, start, warmJobs.add(start.getAttempt().getJob()), group));
    for (GroupMember member : start.getFurtherMembersList()) {
      StartAttempt memberStart =
          StartAttempt.newBuilder()
              .setAttempt(member.getAttempt())
              .addAllReplicaHosts(member.getReplicaHostsList())
              .build();
      group.add(new ModelAttempt(cluster, this, memberStart, false, group));
    }
    attempts.addAll(group);
  }

  private void openConnection() {
    connectionId = cluster.openConnection(this);
    nextHeartbeatMillis = cluster.getNowMillis() + cluster.random.nextInt(heartbeatIntervalMillis);
    locations.clear();
    attempts.forEach(ModelAttempt::restartFetches);
    sendMessage(
        WorkerMessage.newBuilder()
            .setRegister(
                Register.newBuilder()
                    .setBuildId(cluster.workerBuildId)
                    .setWorkerId(id)
                    .setIncarnation(incarnation)
                    .setHost(host)
                    .setSlotCount(slotCount)
                    .setTaskMemoryBytes(slotMemoryBytes)
                    .setStartedAttemptCount(startedAttemptCount)
                    .addAllRunning(attempts.stream().map(attempt -> attempt.id).toList())
                    .addAllGroups(listGroups())
                    .addAllFinished(finished.values())
                    .addAllJobs(jobs)));
  }

  private void handleMessage(CoordinatorMessage message) {
    switch (message.getBodyCase()) {
      case PING -> heartbeatIntervalMillis = message.getPing().getHeartbeatIntervalMillis();
      case DEFINE_JOB -> jobs.add(message.getDefineJob().getJob());
      case START_ATTEMPT -> {
        AttemptId attempt = message.getStartAttempt().getAttempt();
        assertThat(jobs).contains(attempt.getJob());
        if (message.getStartAttempt().getUsesExtraSlot()) {
          assertThat(attempts).noneMatch(other -> other.usesExtraSlot);
        }
        startedAttemptCount++;
        receivedStarts.add(message.getStartAttempt());
        startGroup(message.getStartAttempt());
      }
      case CANCEL_ATTEMPT -> cancelAttempts(message.getCancelAttempt().getAttempt()::equals);
      case CHANGE_REPLICA_HOSTS -> {
        GroupMember change = message.getChangeReplicaHosts();
        attempts.stream()
            .filter(attempt -> attempt.id.equals(change.getAttempt()))
            .forEach(attempt -> attempt.setReplicaHosts(change.getReplicaHostsList()));
      }
      case COPY_OUTPUT -> startCopy(message.getCopyOutput());
      case LOCATION_HINT -> applyHint(message.getLocationHint());
      case LOCATION_DELTA -> applyDelta(message.getLocationDelta());
      case REMOVE_JOB -> {
        JobKey job = message.getRemoveJob().getJob();
        cancelAttempts(attempt -> attempt.getJob().equals(job));
        jobs.remove(job);
        locations.remove(job);
      }
      default -> {}
    }
  }

  private boolean isAwaitingPeer(CoordinatorMessage message) {
    return message.hasLocationHint()
        && getPeerLocations(message.getLocationHint()).entries.size()
            < message.getLocationHint().getEntryCount();
  }

  private Locations getPeerLocations(LocationHint hint) {
    return cluster.getWorker(hint.getPeer().getWorkerId()).getLocations(hint.getJob());
  }

  private void applyHint(LocationHint hint) {
    Locations list = getLocations(hint.getJob());
    Locations peer = getPeerLocations(hint);
    list.sources.addAll(peer.sources.subList(list.sources.size(), hint.getSourceCount()));
    peer.entries.subList(list.entries.size(), hint.getEntryCount()).forEach(list::addEntry);
  }

  private void applyDelta(LocationDelta delta) {
    Locations list = getLocations(delta.getJob());
    assertThat(delta.getFirstSourceIndex()).isEqualTo(list.sources.size());
    assertThat(delta.getFirstEntryIndex()).isEqualTo(list.entries.size());
    delta
        .getSourcesList()
        .forEach(source -> list.sources.add(cluster.getWorker(source.getWorkerId())));
    locationDeltaCount++;
    directLocationCount += delta.getMapIndexesCount();
    for (int row = 0; row < delta.getMapIndexesCount(); row++) {
      AttemptId attempt =
          AttemptId.newBuilder()
              .setJob(delta.getJob())
              .setTaskIndex(delta.getMapIndexes(row))
              .setEpoch(delta.getAttemptEpochs(row))
              .setNumber(delta.getAttemptNumbers(row))
              .build();
      int sourceIndex = delta.getSourceIndexes(row);
      list.addEntry(new Location(attempt, sourceIndex < 0 ? null : list.sources.get(sourceIndex)));
    }
  }

  private void cancelAttempts(Predicate<AttemptId> selector) {
    finished.values().stream()
        .filter(ended -> selector.test(ended.getAttempt()) && !ended.getIsCopy())
        .forEach(
            ended -> pageCache.deleteFile((double) ended.getResult().getMap().getStoredBytes()));
    finished.keySet().removeIf(selector);
    receivedBytesByCopy
        .keySet()
        .removeIf(copy -> selector.test(copy.getInventoryEntry().getAttempt()));
    for (ModelAttempt attempt : List.copyOf(attempts)) {
      if (selector.test(attempt.id) && attempt.isFrozen()) {
        cluster.scheduleAction(SUSPENSION_TIMEOUT_MILLIS, () -> endCancelledAttempt(attempt));
      } else if (selector.test(attempt.id)) {
        endCancelledAttempt(attempt);
      }
    }
  }

  private void endCancelledAttempt(ModelAttempt attempt) {
    if (attempts.contains(attempt)) {
      endAttempt(
          attempt,
          AttemptEnded.newBuilder()
              .setAttempt(attempt.id)
              .addAllTransfers(attempt.listReads())
              .setFailure(AttemptFailure.newBuilder().setCause(FailureCause.CANCELLED))
              .build());
    }
  }

  private void endAttempt(ModelAttempt attempt, AttemptEnded ended) {
    attempts.remove(attempt);
    if (attempt.group.size() > 1 && attempt.group.getFirst().equals(attempt)) {
      attempt.group.get(1).continueAfter(attempt);
    }
    attempt.group.remove(attempt);
    if (ended.hasResult()) {
      finished.put(attempt.id, ended);
    }
    sendMessage(WorkerMessage.newBuilder().setAttemptEnded(ended));
  }
}
