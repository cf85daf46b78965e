package dev.millrace.coordinator.core.cluster;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.WorkerView;
import dev.millrace.protocol.TaskSlots;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.Decommission;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.ShuffleSource;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One registration of a worker process. A worker that reconnects gets a new instance. */
public final class Worker extends Attachable {
  private static final long SHUFFLE_READ_TIMEOUT_MILLIS = 1_000;

  private final Outbox outbox;
  private final long connectionId;
  private final String id;
  private final long incarnation;
  private final Host host;
  private final String zone;
  private final boolean isReclaimable;
  private final ShuffleSource source;
  private final int slotCount;
  private final long taskMemoryBytes;

  private final long registrationMillis;

  /** When it registered without having run any attempt, or -1. */
  private final long coldStartMillis;

  private final Map<Resource, Gauge> ownGauges = new EnumMap<>(Resource.class);

  private boolean isConnected = true;
  private boolean isDraining;

  /** When it has announced to exit at the latest. */
  private long departureMillis = Long.MAX_VALUE;

  /** It has missed several heartbeats, but has not timed out yet. */
  private boolean isSilent;

  /** The first resource that it depends on and that is slow. */
  private @Nullable Resource slowResource;

  private @Nullable Fault fault;

  /** The slots of its running and queued attempts, which can exceed {@link #slotCount}. */
  private int assignedSlotCount;

  private long lastHeardMillis;
  private long lastHeardEpochMillis;

  /** When another worker last received map output from it. */
  private long lastDeliveryMillis = Long.MIN_VALUE;

  private long lastShuffleReadMillis = Long.MIN_VALUE;

  /** When its latest silence ended. */
  private long resumeMillis;

  /** The total length of its finished silences, except those that overload explains. */
  private long totalSilenceMillis;

  private long freeDiskBytes;
  private long succeededCount;
  private long failedCount;

  Worker(Outbox outbox, long connectionId, Register register, Host host, long nowMillis) {
    this.outbox = outbox;
    this.connectionId = connectionId;
    this.host = host;
    id = register.getWorkerId();
    incarnation = register.getIncarnation();
    zone = register.getZone();
    isReclaimable = register.getReclaimable();
    source =
        ShuffleSource.newBuilder()
            .setWorkerId(id)
            .setHost(register.getHost())
            .setPort(register.getShufflePort())
            .build();
    slotCount = register.getSlotCount();
    taskMemoryBytes = register.getTaskMemoryBytes();
    registrationMillis = nowMillis;
    coldStartMillis =
        register.hasStartedAttemptCount() && register.getStartedAttemptCount() == 0
            ? nowMillis
            : -1;
  }

  public long getConnectionId() {
    return connectionId;
  }

  public String getId() {
    return id;
  }

  public long getIncarnation() {
    return incarnation;
  }

  public Host getHost() {
    return host;
  }

  /** Returns its {@code worker.zone}, which is empty if it is not configured. */
  public String getZone() {
    return zone;
  }

  public boolean isReclaimable() {
    return isReclaimable;
  }

  public long getDepartureMillis() {
    return departureMillis;
  }

  public boolean hasAnnouncedDeparture() {
    return departureMillis != Long.MAX_VALUE;
  }

  public ShuffleSource getSource() {
    return source;
  }

  public int getSlotCount() {
    return slotCount;
  }

  public long getTaskMemoryBytes() {
    return taskMemoryBytes;
  }

  public long getRegistrationMillis() {
    return registrationMillis;
  }

  public long getColdStartMillis() {
    return coldStartMillis;
  }

  public boolean isConnected() {
    return isConnected;
  }

  /** Returns whether it is about to leave, and therefore hands over its shuffle files. */
  public boolean isDraining() {
    return isDraining || hasAnnouncedDeparture();
  }

  public boolean isSilent() {
    return isSilent;
  }

  public @Nullable Resource getSlowResource() {
    return slowResource;
  }

  public @Nullable Fault getFault() {
    return fault;
  }

  public int getAssignedSlotCount() {
    return assignedSlotCount;
  }

  public long getLastHeardMillis() {
    return lastHeardMillis;
  }

  long getLastHeardEpochMillis() {
    return lastHeardEpochMillis;
  }

  public long getTotalSilenceMillis() {
    return totalSilenceMillis;
  }

  public long getResumeMillis() {
    return resumeMillis;
  }

  /** Returns whether it may be given attempts at all. */
  public boolean isUsable() {
    return isConnected && !isDraining() && !isSilent;
  }

  public boolean isHealthy() {
    return isUsable() && !isSuspect();
  }

  public boolean isSuspect() {
    return isConnected && (isSilent || fault != null || slowResource != null);
  }

  public boolean hasFreeSlot() {
    return assignedSlotCount < slotCount;
  }

  /**
   * Returns the slots that one attempt of {@code job} takes here, which can exceed those it has.
   */
  public int countSlots(JobRequest job) {
    return TaskSlots.countSlots(job.getTaskMemoryBytes(), taskMemoryBytes);
  }

  /** Returns the speed of a resource relative to the cluster's median: 1 unless it is slow. */
  public double getSpeed(Resource resource) {
    return getSlowerGauge(resource).getSpeed();
  }

  /** Returns the relative speed at which it runs a map or a reduce, apart from its output. */
  public double getTaskSpeed(boolean isMap, boolean receivesInput) {
    double speed = Math.min(getSpeed(Resource.CPU), isMap ? getSpeed(Resource.SCRATCH_DISK) : 1);
    return receivesInput ? Math.min(speed, getSpeed(Resource.INBOUND_LINK)) : speed;
  }

  /** Returns the relative speed at which it serves map output, or 0 if it may not serve any. */
  public double getServingSpeed() {
    return isSilent || fault == Fault.UNREACHABLE || fault == Fault.INTERMITTENT
        ? 0
        : Math.min(
            getSpeed(Resource.CPU),
            Math.min(getSpeed(Resource.DISK), getSpeed(Resource.OUTBOUND_LINK)));
  }

  /** Returns whether the map output that it has lately served was not all in the page cache. */
  public boolean isServingFromDisk() {
    return lastShuffleReadMillis >= lastHeardMillis - SHUFFLE_READ_TIMEOUT_MILLIS;
  }

  public boolean hasDeliveredSince(long startMillis) {
    return lastDeliveryMillis >= startMillis;
  }

  public boolean isSlow(Resource resource) {
    return getSlowerGauge(resource).isSlow();
  }

  /** Returns the bytes in a millisecond that a slow disk or link last delivered. */
  public double getSlowRate(Resource resource) {
    return getSlowerGauge(resource).getRate();
  }

  /** Says why it is suspect, or returns null. */
  public @Nullable String describeProblem() {
    if (isSilent) {
      return "its heartbeats have stopped";
    }
    if (fault != null) {
      return fault.getDescription();
    }
    return slowResource == null ? null : slowResource.slownessDescription;
  }

  /** Describes a worker that serves {@code outputCount} map outputs. */
  public WorkerView toView(int outputCount, @Nullable String problem) {
    WorkerView.State state = isSuspect() ? WorkerView.State.SUSPECT : WorkerView.State.HEALTHY;
    if (!isConnected) {
      state = WorkerView.State.LOST;
    } else if (isDraining()) {
      boolean isDrained = assignedSlotCount == 0 && outputCount == 0;
      state = isDrained ? WorkerView.State.DRAINED : WorkerView.State.DRAINING;
    }
    return new WorkerView(
        id,
        source.getHost(),
        source.getPort(),
        state,
        slotCount,
        isConnected ? Math.min(assignedSlotCount, slotCount) : 0,
        outputCount,
        taskMemoryBytes,
        freeDiskBytes,
        lastHeardEpochMillis,
        succeededCount,
        failedCount,
        Arrays.stream(Resource.values()).mapToDouble(this::getSpeed).reduce(1, Math::min),
        problem);
  }

  public void sendMessage(CoordinatorMessage.Builder message) {
    outbox.sendMessage(connectionId, message);
  }

  /** Tells it to exit within {@code timeoutMillis}. */
  public void requestDeparture(long timeoutMillis) {
    var command = Decommission.newBuilder().setRemainingMillis(timeoutMillis);
    sendMessage(CoordinatorMessage.newBuilder().setDecommission(command));
  }

  public long getFreeDiskBytes() {
    return freeDiskBytes;
  }

  public void recordFreeDisk(long byteCount) {
    freeDiskBytes = byteCount;
  }

  public void countSuccess() {
    succeededCount++;
  }

  public void countFailure() {
    failedCount++;
  }

  Gauge getOwnGauge(Resource resource) {
    return ownGauges.computeIfAbsent(resource, _ -> new Gauge(resource, host, id));
  }

  void updateSlowResource() {
    slowResource = Arrays.stream(Resource.values()).filter(this::isSlow).findFirst().orElse(null);
  }

  void recordMessage(LogicalClock clock) {
    lastHeardMillis = clock.getActiveMillis();
    lastHeardEpochMillis = clock.getEpochMillis();
  }

  void recordDelivery(long nowMillis) {
    lastDeliveryMillis = nowMillis;
  }

  void recordShuffleRead() {
    lastShuffleReadMillis = lastHeardMillis;
  }

  void markDisconnected() {
    isConnected = false;
  }

  void setDraining(boolean draining) {
    isDraining = draining;
  }

  void setDepartureMillis(long millis) {
    departureMillis = millis;
  }

  void addSilence(long silenceMillis) {
    totalSilenceMillis += silenceMillis;
  }

  void setSilent(boolean silent) {
    isSilent = silent;
    resumeMillis = silent ? resumeMillis : lastHeardMillis;
  }

  void setFault(@Nullable Fault newFault) {
    fault = newFault;
  }

  void addAssignedSlots(int count) {
    assignedSlotCount += count;
  }

  private Gauge getSlowerGauge(Resource resource) {
    Gauge own = ownGauges.get(resource);
    return own != null && own.isSlow() ? own : host.getGauge(resource);
  }
}
