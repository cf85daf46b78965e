package dev.millrace.worker.core;

import static dev.millrace.worker.core.WorkerInvariant.ENDED_EXACTLY_ONCE;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.ShuffleFiles;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.Heartbeat;
import dev.millrace.protocol.message.JobCredentials;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationRequest;
import dev.millrace.protocol.message.Program;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.Registered;
import dev.millrace.protocol.message.ShuffleFileWritten;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.WorkerMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Sends random commands to a worker, and derives from the worker's messages what it must hold. It
 * reads those on a connection that never becomes the leader's, so that it misses none.
 */
final class RandomLeader {
  static final long SLOT_BYTES = 100;

  final Register identity;

  /** How long a cancelled group may withhold its slots from its own job. */
  long sameJobTimeoutMillis;

  /** In the order in which they were started. */
  final Set<AttemptId> runningAttempts = new LinkedHashSet<>();

  final Set<AttemptId> finishedAttempts = new LinkedHashSet<>();

  /**
   * The attempts that were current when an unshared executor exited, and those of them that ran
   * alone.
   */
  final Set<AttemptId> exitCauses = new HashSet<>();

  final Set<AttemptId> soleExitCauses = new HashSet<>();

  /** The jobs that an executor's analysis finds unable to share a JVM. */
  final Set<JobKey> statefulJobs = new HashSet<>();

  /** The attempts that a shared executor had when it exited. */
  final Set<AttemptId> interruptedAttempts = new HashSet<>();

  final Set<AttemptId> requestedFiles = new HashSet<>();
  final Set<JobKey> activeJobs = new LinkedHashSet<>();

  private final EventSchedule schedule;
  private final Map<JobKey, DefineJob> definitions = new LinkedHashMap<>();
  private final Map<JobKey, Integer> entryCounts = new HashMap<>();
  private final Set<AttemptId> cancelledAttempts = new HashSet<>();
  private final WorkerCore core;
  private final List<SimulatedExecutor> executors;
  private FakeConnection connection = new FakeConnection(_ -> {});
  private int epoch = 1;
  private int attemptCount;

  private final Map<AttemptId, AttemptId> firstMembers = new HashMap<>();

  private static final class FakeConnection implements Connection {
    private final Consumer<WorkerMessage> receiver;
    private boolean isClosed;

    FakeConnection(Consumer<WorkerMessage> receiver) {
      this.receiver = receiver;
    }

    @Override
    public void send(WorkerMessage message) {
      receiver.accept(message);
    }

    @Override
    public void sendBulk(WorkerMessage message) {
      send(message);
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }

  RandomLeader(
      EventSchedule schedule,
      Register identity,
      WorkerCore core,
      List<SimulatedExecutor> executors) {
    this.executors = executors;
    this.schedule = schedule;
    this.identity = identity;
    this.core = core;
    for (int index = 0; index < 3; index++) {
      JobKey key = JobKey.newBuilder().setLow(index).build();
      definitions.put(
          key,
          DefineJob.newBuilder()
              .setJob(key)
              .setUser(schedule.pickElement(List.of("ada", "bob")))
              .setProgram(createProgram(/* isJava= */ schedule.random.nextInt(4) > 0))
              .setReducerCount(schedule.random.nextInt(4))
              .setTaskMemoryBytes(schedule.random.nextInt(3) * SLOT_BYTES)
              .build());
      if (schedule.random.nextInt(4) == 0) {
        statefulJobs.add(key);
      }
    }
  }

  private static Program.Builder createProgram(boolean isJava) {
    return Program.newBuilder().putAllSettings(isJava ? Map.of("java.class", "Job") : Map.of());
  }

  static LocationDelta createDelta(JobKey job, int firstIndex, int endIndex) {
    LocationDelta.Builder delta =
        LocationDelta.newBuilder().setJob(job).setFirstEntryIndex(firstIndex);
    for (int index = firstIndex; index < endIndex; index++) {
      delta.addEntriesBuilder().addSourceIndexes(0).getFileBuilder().setTaskIndex(index);
    }
    return delta.build();
  }

  DefineJob getDefinition(JobKey job) {
    return requireNonNull(definitions.get(job));
  }

  int getEntryCount(JobKey job) {
    return entryCounts.getOrDefault(job, 0);
  }

  long countSlots(AttemptId attempt) {
    return Math.max(1, getDefinition(attempt.getJob()).getTaskMemoryBytes() / SLOT_BYTES);
  }

  boolean hasMapOutput(AttemptId attempt) {
    return attempt.getKind() == TaskKind.MAP
        && getDefinition(attempt.getJob()).getReducerCount() > 0;
  }

  /** Divides {@code attempts} into the groups in which they were started. */
  List<List<AttemptId>> listGroups(Collection<AttemptId> attempts) {
    return List.copyOf(
        attempts.stream()
            .collect(
                Collectors.groupingBy(
                    attempt -> requireNonNull(firstMembers.get(attempt)),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values());
  }

  void checkNotCancelled(AttemptId attempt) {
    WorkerInvariant.CANCELLATION_IS_FINAL.check(!cancelledAttempts.contains(attempt), attempt);
  }

  /** Returns the registration that a new leader would get now. */
  Register requestRegistration() {
    List<WorkerMessage> messages = new ArrayList<>();
    FakeConnection probe = new FakeConnection(messages::add);
    core.addConnection(probe, "");
    core.removeConnection(probe);
    return messages.getLast().getRegister();
  }

  /** Replaces the leader's connection, and tries the old one and a stale epoch afterwards. */
  void registerWorker() {
    FakeConnection previous = connection;
    connection = new FakeConnection(_ -> {});
    core.addConnection(connection, "");
    epoch += schedule.random.nextInt(2);
    Registered.Builder registered = Registered.newBuilder().setEpoch(epoch);
    WorkerInvariant.ONE_LEADER.check(core.handleRegistered(connection, registered.build()), epoch);
    core.addConnection(new FakeConnection(this::handleMessage), "");

    FakeConnection stale = new FakeConnection(_ -> {});
    core.addConnection(stale, "");
    WorkerInvariant.ONE_LEADER.check(
        !core.handleRegistered(stale, registered.setEpoch(epoch - 1).build())
            && !core.handleMessage(previous, CoordinatorMessage.getDefaultInstance()),
        epoch);
    core.removeConnection(stale);
    core.removeConnection(previous);
    activeJobs.forEach(this::defineJob);
  }

  /** Returns whether the worker had closed its connection. */
  boolean registerIfClosed() {
    boolean isClosed = connection.isClosed;
    if (isClosed) {
      registerWorker();
    }
    return isClosed;
  }

  void sendRandomCommand() {
    JobKey job = schedule.pickElement(definitions.keySet());
    if (activeJobs.add(job)) {
      defineJob(job);
    }
    // Few IDs, so that replicas of one output overlap with its deletions.
    AttemptId remoteMap = AttemptId.newBuilder().setJob(job).setNumber(1_000_000).build();
    switch (schedule.random.nextInt(16)) {
      case 0 -> removeJob(job);
      case 1, 2, 3 -> {
        List<AttemptId> attempts = new ArrayList<>(runningAttempts);
        attempts.addAll(finishedAttempts);
        attempts.add(remoteMap);
        cancelAttempt(schedule.pickElement(attempts));
      }
      case 4, 5, 6 -> requestReplica(remoteMap);
      case 7, 8 -> addLocation(job);
      default -> startAttempt(job);
    }
  }

  void removeJob(JobKey job) {
    activeJobs.remove(job);
    runningAttempts.stream().filter(id -> id.getJob().equals(job)).forEach(cancelledAttempts::add);
    finishedAttempts.removeIf(id -> id.getJob().equals(job));
    requestedFiles.removeIf(id -> id.getJob().equals(job));
    sendCommand(command -> command.getRemoveJobBuilder().setJob(job));
  }

  private void defineJob(JobKey job) {
    sendCommand(command -> command.setDefineJob(getDefinition(job)));
    sendCommand(command -> command.setLocationDelta(createDelta(job, 0, getEntryCount(job))));
  }

  private void startAttempt(JobKey job) {
    if (listGroups(runningAttempts).size() > 2 * identity.getSlotCount()) {
      return;
    }
    AttemptId first =
        AttemptId.newBuilder()
            .setJob(job)
            .setKind(schedule.random.nextInt(3) == 0 ? TaskKind.REDUCE : TaskKind.MAP)
            .setTaskIndex(schedule.random.nextInt(3))
            .setNumber(attemptCount++)
            .build();
    StartAttempt.Builder start =
        StartAttempt.newBuilder()
            .setAttempt(first)
            .setNeedsOtherExecutor(schedule.random.nextInt(5) == 0);
    int memberCount = first.getKind() == TaskKind.MAP ? 1 : schedule.random.nextInt(1, 5);
    for (int index = 0; index < memberCount; index++) {
      AttemptId member = first.toBuilder().setTaskIndex(first.getTaskIndex() + index).build();
      if (index > 0) {
        start.addFurtherMembersBuilder().setAttempt(member);
      }
      runningAttempts.add(member);
      firstMembers.put(member, first);
    }
    sendCommand(command -> command.setStartAttempt(start));
    if (runningAttempts.contains(start.getAttempt()) && schedule.drawFault(5)) {
      sendCommand(command -> command.setStartAttempt(start));
    }
  }

  private void cancelAttempt(AttemptId attempt) {
    if (runningAttempts.contains(attempt)) {
      cancelledAttempts.add(attempt);
    }
    finishedAttempts.remove(attempt);
    requestedFiles.remove(attempt);
    sendCommand(command -> command.getCancelAttemptBuilder().setAttempt(attempt));
    WorkerInvariant.CANCELLATION_IS_FINAL.check(!runningAttempts.contains(attempt), attempt);
  }

  private void requestReplica(AttemptId attempt) {
    if (hasMapOutput(attempt) && requestRegistration().getJobsList().contains(attempt.getJob())) {
      requestedFiles.add(attempt);
      sendCommand(
          command ->
              command
                  .getWriteShuffleFileBuilder()
                  .setJob(attempt.getJob())
                  .setFile(ShuffleFiles.newBuilder(attempt).setLength(1)));
    }
  }

  private void addLocation(JobKey job) {
    int entryCount = entryCounts.merge(job, 1, Integer::sum);
    if (schedule.random.nextBoolean()) {
      sendCommand(
          command -> command.setLocationDelta(createDelta(job, entryCount - 1, entryCount)));
    } else {
      sendCommand(
          command -> command.getLocationHintBuilder().setJob(job).setEntryCount(entryCount));
    }
  }

  private void sendCommand(Consumer<CoordinatorMessage.Builder> initializer) {
    CoordinatorMessage.Builder command = CoordinatorMessage.newBuilder();
    initializer.accept(command);
    WorkerInvariant.ONE_LEADER.check(core.handleMessage(connection, command.build()), command);
  }

  private void handleMessage(WorkerMessage message) {
    switch (message.getBodyCase()) {
      case ATTEMPT_ENDED -> {
        AttemptId attempt = message.getAttemptEnded().getAttempt();
        ENDED_EXACTLY_ONCE.check(runningAttempts.remove(attempt), message);
        switch (message.getAttemptEnded().getFailure().getCause()) {
          case EXECUTOR_EXIT, EXECUTOR_KILLED, NO_PROGRESS ->
              WorkerInvariant.ONLY_THE_CAUSE_IS_CHARGED.check(
                  exitCauses.contains(attempt), message);
          case MEMORY_LIMIT ->
              WorkerInvariant.ONLY_THE_CAUSE_IS_CHARGED.check(
                  soleExitCauses.contains(attempt), message);
          default -> {}
        }
        if (message.getAttemptEnded().hasResult()) {
          checkNotCancelled(attempt);
          finishedAttempts.add(attempt);
        }
      }
      case SHUFFLE_FILE_WRITTEN -> {
        ShuffleFileWritten written = message.getShuffleFileWritten();
        AttemptId id = ShuffleFiles.getId(written.getJob(), written.getFile());
        ENDED_EXACTLY_ONCE.check(requestedFiles.remove(id), message);
        if (written.getFile().getLength() > 0) {
          finishedAttempts.add(id);
        }
      }
      case OUTPUT_LOST -> finishedAttempts.remove(message.getOutputLost().getAttempt());
      case HEARTBEAT -> checkSlots(message.getHeartbeat());
      case LOCATION_REQUEST -> schedule.addEvent(() -> sendLocations(message.getLocationRequest()));
      case CREDENTIAL_REQUEST ->
          schedule.addEvent(() -> sendCredentials(message.getCredentialRequest().getJob()));
      default -> {}
    }
  }

  private void sendLocations(LocationRequest request) {
    JobKey job = request.getJob();
    LocationDelta delta = createDelta(job, request.getFirstEntryIndex(), getEntryCount(job));
    sendCommand(command -> command.setLocationDelta(delta));
  }

  private void sendCredentials(JobKey job) {
    JobCredentials.Builder reply = JobCredentials.newBuilder().setJob(job).setRefreshMillis(60_000);
    if (schedule.drawFault(5)) {
      reply.setFailure(Failures.create(FailureCause.WORKER_FAULT, "storage is unavailable"));
    } else {
      reply.setStorageTokens(ByteString.copyFromUtf8(getDefinition(job).getUser()));
    }
    if (!schedule.drawFault(5)) {
      sendCommand(command -> command.setJobCredentials(reply));
    }
  }

  private void checkSlots(Heartbeat heartbeat) {
    List<List<AttemptId>> assigned =
        listGroups(heartbeat.getAttemptsList().stream().map(AttemptProgress::getAttempt).toList());
    long idleCount =
        identity.getSlotCount()
            - assigned.stream().mapToLong(group -> countSlots(group.getFirst())).sum();
    // Each map may be in the slots of a reducer group of its job.
    long minUsedCount =
        assigned.stream()
            .map(List::getFirst)
            .collect(
                Collectors.groupingBy(
                    AttemptId::getJob,
                    Collectors.groupingBy(
                        AttemptId::getKind, Collectors.summingLong(this::countSlots))))
            .values()
            .stream()
            .mapToLong(slotsByKind -> Collections.max(slotsByKind.values()))
            .sum();
    long maxCount = // A group that exceeds the worker's slots runs alone.
        assigned.stream()
            .mapToLong(group -> countSlots(group.getFirst()))
            .reduce(identity.getSlotCount(), Math::max);
    long usedCount = executors.stream().mapToLong(SimulatedExecutor::countUsedSlots).sum();
    WorkerInvariant.MEMORY_IS_BOUNDED.check(
        Math.max(minUsedCount, usedCount) <= maxCount, heartbeat);
    List<List<AttemptId>> queued = new ArrayList<>(listGroups(runningAttempts));
    queued.removeAll(assigned);
    // The worker detaches at most one cancelled group for each slot.
    boolean hasMaxExecutors =
        executors.stream().mapToLong(SimulatedExecutor::countCancelledGroups).sum()
            > identity.getSlotCount();
    if (!queued.isEmpty() && !hasMaxExecutors) {
      AttemptId first = queued.getFirst().getFirst();
      idleCount -=
          executors.stream()
              .mapToLong(
                  executor -> executor.countWithheldSlots(first.getJob(), sameJobTimeoutMillis))
              .sum();
      WorkerInvariant.NO_IDLE_SLOT.check(
          idleCount < identity.getSlotCount() && countSlots(first) > idleCount, queued);
    }
  }
}
