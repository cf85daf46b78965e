package dev.millrace.coordinator.core.scheduler;

import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.ShuffleSource;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One registration of a worker process. A worker that reconnects gets a new instance. */
final class Worker {
  /** Why a connected worker is avoided. */
  enum Problem {
    SLOW("its attempts run several times slower than their peers"),
    SLOW_SHUFFLE("it serves or fetches map output slowly"),
    UNREACHABLE("reducers cannot fetch from it"),
    CANNOT_FETCH("its reducers cannot fetch map output"),
    FAULTY("its disk, executor or access to storage failed");

    final String description;

    Problem(String description) {
      this.description = description;
    }

    /**
     * Returns whether the cause is probably the host, so another worker there would be no better.
     */
    boolean isSlowness() {
      return this == SLOW || this == SLOW_SHUFFLE;
    }
  }

  private static final double VERY_SLOW_FACTOR = 6;

  final long connectionId;
  final String id;
  final long incarnation;
  final String host;
  final ShuffleSource source;
  final int slotCount;
  final long taskMemoryBytes;
  final int hostProcessorCount;

  /** The attempts that the process had started when it registered. */
  final long earlierAttemptCount;

  /** When it registered without having run any attempt, or -1. */
  final long coldStartMillis;

  /** Attempts whose end is unreported. The first {@code slotCount} run, and the rest are queued. */
  final List<Attempt> attempts = new ArrayList<>();

  final Set<Participant> participants = new LinkedHashSet<>();
  final ReportWindow fetchFailureReporters = new ReportWindow();

  boolean connected = true;
  boolean draining;

  /** The other workers of its host keep the processors busy; see {@link SlotLimit}. */
  boolean spare;

  /** It has missed several heartbeats, but has not timed out yet. */
  boolean silent;

  /** Until when a silence from which it has recovered counts as recent. */
  long recentlySilentUntilMillis;

  @Nullable Problem problem;
  long problemExpiryMillis;

  /** Until when another job's finding that it is slow counts as a repetition. */
  long recentlySlowUntilMillis;

  long lastHeardMillis;
  long lastHeardEpochMillis;
  long freeDiskBytes;
  long succeededCount;
  long failedCount;

  /** The latest measured ratio of its attempts' duration to their peers'. */
  double slowdown = 1;

  Worker(long connectionId, Register register, long nowMillis) {
    this.connectionId = connectionId;
    id = register.getWorkerId();
    incarnation = register.getIncarnation();
    host = register.getHost();
    source =
        ShuffleSource.newBuilder()
            .setWorkerId(id)
            .setHost(host)
            .setPort(register.getShufflePort())
            .build();
    slotCount = register.getSlotCount();
    taskMemoryBytes = register.getTaskMemoryBytes();
    hostProcessorCount = register.getHostProcessorCount();
    earlierAttemptCount = register.getStartedAttemptCount();
    coldStartMillis =
        register.hasStartedAttemptCount() && earlierAttemptCount == 0 ? nowMillis : -1;
  }

  /** Returns whether it may be given attempts at all. */
  boolean isUsable() {
    return connected && !draining && !silent;
  }

  boolean isHealthy() {
    return isUsable() && problem == null && !spare;
  }

  boolean isSuspect() {
    return connected && (silent || problem != null);
  }

  boolean isVerySlow() {
    return problem == Problem.SLOW && slowdown >= VERY_SLOW_FACTOR;
  }

  /** Returns whether it is avoided because an active job has found {@code slowness}. */
  boolean hasFinding(Problem slowness) {
    return problem == slowness
        && participants.stream().anyMatch(participant -> participant.findings.contains(slowness));
  }

  boolean hasFreeSlot() {
    return attempts.size() < slotCount;
  }

  @Nullable Attempt findAttempt(AttemptId attemptId) {
    for (Attempt attempt : attempts) {
      if (attempt.task.index == attemptId.getTaskIndex() && attempt.id.equals(attemptId)) {
        return attempt;
      }
    }
    return null;
  }
}
