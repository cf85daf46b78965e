package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.event.RejectionReason;
import dev.millrace.coordinator.core.event.RequestRejectedException;
import dev.millrace.coordinator.core.state.DurableState;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.state.RequestTable;
import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.RecordedRequest;
import dev.millrace.protocol.log.RequestsRecorded;
import dev.millrace.protocol.message.JobRequest;

/** Logs requests that have an idempotency key, so that a repetition has no second effect. */
record RequestDeduplicator(DurableState state, Outbox outbox) {
  /**
   * Returns whether the request for the job ID {@code key.target()} has been applied.
   *
   * @throws RequestRejectedException if its first delivery addressed another run of that ID
   */
  boolean isAppliedToJob(RequestTable.Key key) {
    RecordedRequest recorded = state.getRequests().findRequest(key);
    long runEpochMillis = getRunEpochMillis(key.target());
    if (recorded != null
        && recorded.getRefusedTargetsCount() == 0
        && recorded.getRunEpochMillis() != runEpochMillis) {
      throw new RequestRejectedException(
          RejectionReason.SUPERSEDED,
          "The request was received before, and is not executed again, because job ID "
              + key.target()
              + (runEpochMillis == 0
                  ? " has left the history since"
                  : " now belongs to a later job"));
    }
    return recorded != null && recorded.getIsApplied();
  }

  /**
   * Logs the first refusal of a submission, and the first final one. Returns whether it has a
   * request ID.
   */
  boolean recordRefusal(JobRequest request, RejectionReason reason) {
    RequestTable.Key key = RequestTable.Key.forSubmission(request);
    RecordedRequest recorded = state.getRequests().findRequest(key);
    boolean isFinal = request.getIsRefusalFinal() && reason != RejectionReason.UNAVAILABLE;
    if (recorded == null) {
      recordRequest(
          key,
          RecordedRequest.newBuilder()
              .addAllRefusedTargets(RequestTable.listTargets(request))
              .setIsFinallyRefused(isFinal));
    } else if (isFinal && !recorded.getIsApplied() && !recorded.getIsFinallyRefused()) {
      recordRequest(key, recorded.toBuilder().setIsFinallyRefused(true));
    }
    return !key.idempotencyKey().isEmpty();
  }

  /**
   * Keeps a delayed duplicate from running after the cause of its refusal has passed. Call it after
   * the other checks, so that a retry whose first refusal was lost still learns a lasting cause.
   */
  void checkNotFinallyRefused(JobRequest request) {
    RecordedRequest recorded =
        state.getRequests().findRequest(RequestTable.Key.forSubmission(request));
    if (recorded != null && recorded.getIsFinallyRefused()) {
      throw new RequestRejectedException(
          RejectionReason.CONFLICT,
          "An earlier delivery of the submission was refused, for a cause that has since passed; submit it again, with a new requestId");
    }
  }

  /** Keeps a delayed duplicate of a refused submission from replacing a later job. */
  void checkNotSuperseded(JobRequest request) {
    RecordedRequest recorded =
        state.getRequests().findRequest(RequestTable.Key.forSubmission(request));
    if (recorded != null && recorded.getIsSuperseded()) {
      throw new RequestRejectedException(
          RejectionReason.SUPERSEDED,
          "The submission was refused before, and a later job has since taken job ID %s or output %s; submit it with a new requestId to run it"
              .formatted(request.getJobId(), request.getOutputUri()));
    }
  }

  /** Binds the request to the current run of the job ID {@code key.target()}. */
  void recordJobRequest(RequestTable.Key key, boolean isApplied) {
    recordRequest(
        key,
        RecordedRequest.newBuilder()
            .setRunEpochMillis(getRunEpochMillis(key.target()))
            .setIsApplied(isApplied));
  }

  /** Call it in the event that applies the request, so that both records are in one batch. */
  void recordRequest(RequestTable.Key key, RecordedRequest.Builder request) {
    if (!key.idempotencyKey().isEmpty()) {
      outbox.appendRecord(
          LogRecord.newBuilder()
              .setRequestsRecorded(
                  RequestsRecorded.newBuilder()
                      .setUser(key.user())
                      .addRequests(request.setDigest(key.getDigest()))));
    }
  }

  private long getRunEpochMillis(String jobId) {
    JobLedger active = state.findActiveJob(jobId);
    if (active != null) {
      return active.getSubmission().getSubmitEpochMillis();
    }
    JobEnded ended = state.getHistory().findJob(jobId);
    return ended == null ? 0 : ended.getSubmission().getSubmitEpochMillis();
  }
}
