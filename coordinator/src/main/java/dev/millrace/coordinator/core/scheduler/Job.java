package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.TaskKind;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The scheduling state of an active job. */
final class Job {
  /** Which of a recovered job's tasks must not start yet; see {@link FailoverGrace}. */
  enum Hold {
    ALL_TASKS,
    FINISHED_MAPS,
    NONE
  }

  private static final long SMALL_JOB_INPUT_BYTES = 128L << 20;
  private static final int MIN_SOURCES_PER_DOUBLING = 20;
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  final JobLedger ledger;
  final JobListener listener;

  /** Unique, and ascending in submission order. */
  final long sequence;

  final Stage maps;
  final Stage reduces;
  final Map<Worker, Participant> participants = new LinkedHashMap<>();

  /** The participants, in the order in which they become mirrors. */
  final SequencedSet<Participant> mirrorCandidates = new LinkedHashSet<>();

  final Map<String, SourceDelay> delaysByHost = new HashMap<>();

  /** Running reduce attempts that are not known to have fetched all of their input. */
  final SequencedSet<Attempt> fetchingReducers = new LinkedHashSet<>();

  /** Workers that have finished one of this job's attempts and may be idle, latest first. */
  final SequencedSet<Worker> warmWorkers = new LinkedHashSet<>();

  final DurationModel fetchDurations = new DurationModel();
  final TransferMonitor transfers = new TransferMonitor();
  final ArtifactTree artifactTree = new ArtifactTree();
  final LocationList locations;
  final Timeline timeline;
  final AttemptTally tally = new AttemptTally();

  Hold hold = Hold.NONE;
  int availableOutputCount;
  int relocatingCount;
  boolean expressTimerStarted;
  boolean expressExpired;

  /** Some map has run on a host that stores its split. */
  boolean hasLocalInput;

  /** When its first attempt succeeded. */
  long firstResultMillis = Long.MAX_VALUE;

  /** When a map output last became available. */
  long lastOutputMillis;

  /** Since when the job has had a task to start and has started none. */
  long blockedSinceMillis;

  /** When it first declined a slot after its last start beside its input, or -1. */
  long localityWaitSinceMillis = -1;

  /** When the first of the currently waiting reducers could have started, or -1. */
  long reducersWaitingSinceMillis = -1;

  /** The worker on which tasks gather when fetches between workers keep failing. */
  @Nullable Worker anchor;

  long anchorExpiryMillis;
  long anchorPeriodMillis;

  /** How often failed fetches have made a source's maps rerun. */
  int replacedSourceCount;

  /** How many maps have been rerun only because their holder was slow. */
  int speculativeRerunCount;

  /** The latest failure that spent no attempt, until an attempt succeeds. */
  @Nullable AttemptFailure infrastructureFailure;

  /** The number of participants that do not share the job's paths. */
  int unsharedWorkerCount;

  /** When some worker was last not known to lack the job's paths. */
  long possiblySharedMillis;

  String unsharedMessage = "";

  Job(JobLedger ledger, JobListener listener, long sequence) {
    this.ledger = ledger;
    this.listener = listener;
    this.sequence = sequence;
    maps = new Stage(this, ledger, TaskKind.MAP);
    reduces = new Stage(this, ledger, TaskKind.REDUCE);
    locations = new LocationList(ledger.getKey(), reduces.tasks.size());
    timeline = new Timeline(ledger);
  }

  /** Returns the task that a worker's message names, or null if the job has no such task. */
  @Nullable Task findTask(AttemptId id) {
    List<Task> tasks =
        switch (id.getKind()) {
          case MAP -> maps.tasks;
          case REDUCE -> reduces.tasks;
          case UNRECOGNIZED -> List.of();
        };
    return id.getTaskIndex() >= 0 && id.getTaskIndex() < tasks.size()
        ? tasks.get(id.getTaskIndex())
        : null;
  }

  /** Returns whether some map has no output to fetch, not even from a slow worker. */
  boolean isOutputMissing() {
    return availableOutputCount < maps.tasks.size();
  }

  /** Returns the number of maps that reducers have to wait for. */
  int countAwaitedMaps() {
    return maps.tasks.size() - availableOutputCount + relocatingCount;
  }

  /** Returns false while every unfinished reduce has already fetched all of its input. */
  boolean needsMapOutput() {
    return !maps.winners.isComplete() || !reduces.pending.isEmpty() || !fetchingReducers.isEmpty();
  }

  /** Returns the stage from which the job's next attempt comes, or null if it needs no slot. */
  @Nullable Stage findRunnableStage() {
    if (hold == Hold.ALL_TASKS) {
      return null;
    }
    if (needsMapOutput() && !maps.pending.isEmpty()) {
      return maps;
    }
    return reduces.pending.isEmpty() ? null : reduces;
  }

  /** Returns a factor that doubles each time a fifth of the job's workers have been replaced. */
  int computeFetchTimeoutFactor() {
    return 1
        << Math.min(
            replacedSourceCount / Math.max(MIN_SOURCES_PER_DOUBLING, participants.size() / 5),
            MAX_TIMEOUT_DOUBLINGS);
  }

  /** Returns whether {@code worker} started during this job, and so has compiled none of it. */
  boolean isLateStarter(Worker worker) {
    return worker.coldStartMillis > firstResultMillis;
  }

  boolean isSmall() {
    return ledger.getPlannedInputBytes() <= SMALL_JOB_INPUT_BYTES;
  }

  /** Returns whether the job may use the express quota of the {@link JobQueue}. */
  boolean isExpress() {
    return isSmall() && !expressExpired;
  }

  boolean hasBackupsEnabled() {
    return ledger.getRequest().getBackupsEnabled();
  }

  int countRunningAttempts() {
    return maps.running.size() + reduces.running.size();
  }
}
