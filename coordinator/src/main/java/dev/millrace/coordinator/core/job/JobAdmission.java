package dev.millrace.coordinator.core.job;

import com.google.protobuf.ByteString;
import dev.millrace.coordinator.core.event.Caller;
import dev.millrace.coordinator.core.event.RejectionReason;
import dev.millrace.coordinator.core.event.RequestRejectedException;
import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.coordinator.core.state.ClusterState;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.state.JobHistory;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.OutputReservations;
import dev.millrace.protocol.LogRecords;
import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.message.Artifact;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.JobRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Handles submissions: reattaches by ID, plans the input, reserves the output path and creates the
 * staging directory.
 */
public final class JobAdmission {
  private static final int SHUFFLE_SECRET_BYTES = 32;

  /**
   * A submission that is being planned, and the requests that wait for it.
   *
   * @param endedJobCount {@link JobHistory#getAddedCount} when it arrived
   */
  private record Candidate(
      JobKey key,
      JobRequest request,
      long submitEpochMillis,
      long endedJobCount,
      List<Long> requestIds) {}

  private final CoreConfig config;
  private final ClusterState state;
  private final LogicalClock clock;
  private final RandomGenerator random;
  private final StorageDispatcher dispatcher;
  private final JobRegistry registry;
  private final JobQueries queries;
  private final Map<String, Candidate> candidates = new HashMap<>();

  /** The plans of candidates whose staging directory is being created, by job ID. */
  private final Map<String, JobPlan> candidatePlans = new LinkedHashMap<>();

  public JobAdmission(
      CoreConfig config,
      ClusterState state,
      LogicalClock clock,
      RandomGenerator random,
      StorageDispatcher dispatcher,
      JobRegistry registry,
      JobQueries queries) {
    this.config = config;
    this.state = state;
    this.clock = clock;
    this.random = random;
    this.dispatcher = dispatcher;
    this.registry = registry;
    this.queries = queries;
  }

  void submitJob(long requestId, Caller caller, JobRequest submitted) {
    JobRequest request = RequestValidator.normalizeRequest(submitted, caller, config);
    String jobId = request.getJobId();
    Candidate planning = candidates.get(jobId);
    JobRequest existing = planning != null ? planning.request() : findLoggedRequest(jobId);
    if (existing == null) {
      planJob(requestId, request);
    } else if (!RequestValidator.isSameJob(existing, request)) {
      throw new RequestRejectedException(
          RejectionReason.CONFLICT, "Job ID " + jobId + " is already used by a different job");
    } else if (planning != null) {
      planning.requestIds().add(requestId);
    } else {
      queries.sendStatusWhenDurable(requestId, jobId);
    }
  }

  /** Returns the SHA-256 of each artifact of a job that is active or being planned. */
  Set<String> listLiveArtifacts() {
    return Stream.concat(
            candidates.values().stream().map(Candidate::request),
            state.getActiveJobs().stream().map(JobLedger::getRequest))
        .flatMap(request -> request.getProgram().getArtifactsList().stream())
        .map(Artifact::getSha256)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private @Nullable JobRequest findLoggedRequest(String jobId) {
    JobLedger active = state.findActiveJob(jobId);
    if (active != null) {
      return active.getRequest();
    }
    JobEnded ended = state.getHistory().findJob(jobId);
    return ended == null ? null : ended.getSubmission().getRequest();
  }

  private void planJob(long requestId, JobRequest request) {
    if (state.getActiveJobs().size() + candidates.size() >= config.maxActiveJobs()) {
      throw new RequestRejectedException(
          RejectionReason.QUEUE_FULL,
          "The cluster has reached its limit of "
              + config.maxActiveJobs()
              + " queued and running jobs");
    }
    JobKey key = JobKey.newBuilder().setHigh(random.nextLong()).setLow(random.nextLong()).build();
    Candidate candidate =
        new Candidate(
            key,
            request,
            clock.getEpochMillis(),
            state.getHistory().getAddedCount(),
            new ArrayList<>(List.of(requestId)));
    candidates.put(request.getJobId(), candidate);
    runStep(
        candidate,
        new StorageOperation.PlanJob(key, request),
        result -> createStaging(candidate, ((StorageResult.Planned) result).plan()));
  }

  /** Runs one operation, and refuses the submission if it or {@code onSuccess} fails. */
  private void runStep(
      Candidate candidate, StorageOperation operation, Consumer<StorageResult> onSuccess) {
    dispatcher.startOperation(
        candidate.request().getUser(),
        operation,
        result -> {
          try {
            requireSuccess(candidate.request(), result);
            onSuccess.accept(result);
          } catch (RequestRejectedException e) {
            removeCandidate(candidate);
            candidate.requestIds().forEach(id -> queries.sendRejection(e.toCommand(id)));
            if (operation instanceof StorageOperation.CreateStaging(JobKey key, JobPlan plan)) {
              registry.staging.sweepStaging(key, candidate.request().getUser(), plan);
            }
          }
        });
  }

  private static void requireSuccess(JobRequest request, StorageResult result) {
    switch (result) {
      case StorageResult.OutputExists() ->
          throw new RequestRejectedException(
              RejectionReason.CONFLICT, "Output " + request.getOutputUri() + " already exists");
      case StorageResult.Unavailable(String message) ->
          throw new RequestRejectedException(
              RejectionReason.UNAVAILABLE, "Storage is unavailable: " + message);
      case StorageResult.Failed(String message) ->
          throw new RequestRejectedException(RejectionReason.INVALID, message);
      default -> {}
    }
  }

  private void removeCandidate(Candidate candidate) {
    candidates.remove(candidate.request().getJobId());
    candidatePlans.remove(candidate.request().getJobId());
  }

  private void createStaging(Candidate candidate, JobPlan plan) {
    checkTaskLimit(plan);
    String ownerId = findOutputOwner(plan.getOutputUri(), candidate.endedJobCount());
    if (ownerId != null) {
      throw new RequestRejectedException(
          RejectionReason.CONFLICT,
          "Output "
              + plan.getOutputUri()
              + " is reserved: it equals, contains or is inside the output of job "
              + ownerId);
    }
    candidatePlans.put(candidate.request().getJobId(), plan);
    registry.staging.trackStaging(
        candidate.key(),
        candidate.request().getUser(),
        plan,
        () ->
            runStep(
                candidate,
                new StorageOperation.CreateStaging(candidate.key(), plan),
                _ -> admitJob(candidate, plan)));
  }

  /** A logged job that exhausted the heap would also stop every successor. */
  private void checkTaskLimit(JobPlan plan) {
    long taskCount = countTasks(plan);
    long activeCount =
        Stream.concat(
                candidatePlans.values().stream(),
                state.getActiveJobs().stream().map(JobLedger::getPlan))
            .mapToLong(JobAdmission::countTasks)
            .sum();
    if (activeCount + taskCount > config.maxActiveTasks()) {
      throw new RequestRejectedException(
          taskCount > config.maxActiveTasks()
              ? RejectionReason.INVALID
              : RejectionReason.QUEUE_FULL,
          "The job has "
              + taskCount
              + " tasks and the active jobs have "
              + activeCount
              + ", but the coordinator's heap allows "
              + config.maxActiveTasks()
              + " in total; use a larger split size or a larger heap");
    }
  }

  private static long countTasks(JobPlan plan) {
    return (long) plan.getSplitsCount() + plan.getReducerCount();
  }

  private void admitJob(Candidate candidate, JobPlan plan) {
    removeCandidate(candidate);
    byte[] shuffleSecret = new byte[SHUFFLE_SECRET_BYTES];
    random.nextBytes(shuffleSecret);
    registry.submitJob(
        JobSubmitted.newBuilder()
            .setJob(candidate.key())
            .setRequest(candidate.request())
            .setPlan(plan)
            .setLogVersion(LogRecords.FORMAT_VERSION)
            .setSubmitEpochMillis(candidate.submitEpochMillis())
            .setShuffleSecret(ByteString.copyFrom(shuffleSecret))
            .build());
    candidate
        .requestIds()
        .forEach(id -> queries.sendStatusWhenDurable(id, candidate.request().getJobId()));
  }

  /** Also finds a job that committed, and so released its path, while this one was planned. */
  private @Nullable String findOutputOwner(String outputUri, long endedJobCount) {
    long remainingCount = state.getHistory().getAddedCount() - endedJobCount;
    for (JobEnded ended : state.getHistory().getJobsById().sequencedValues().reversed()) {
      if (remainingCount-- == 0) {
        break;
      }
      if (ended.getCommitted()
          && OutputReservations.isOverlapping(
              outputUri, ended.getSubmission().getPlan().getOutputUri())) {
        return ended.getSubmission().getRequest().getJobId();
      }
    }
    for (Map.Entry<String, JobPlan> candidate : candidatePlans.entrySet()) {
      if (OutputReservations.isOverlapping(outputUri, candidate.getValue().getOutputUri())) {
        return candidate.getKey();
      }
    }
    return state.getReservations().findOverlappingJob(outputUri);
  }
}
