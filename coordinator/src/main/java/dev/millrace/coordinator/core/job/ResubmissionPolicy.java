package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.event.RejectionReason;
import dev.millrace.coordinator.core.event.RequestRejectedException;
import dev.millrace.coordinator.core.event.StorageResult.Difference;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.protocol.message.OverwriteMode;

/**
 * Decides what a submission means whose job ID is taken. A submission without a request ID may be a
 * retry of the earlier one, so it runs the job again only if it asks to overwrite.
 */
final class ResubmissionPolicy {
  /** What to do with the submission. */
  enum Action {
    REATTACH,
    COMPARE_WITH_STORAGE,
    RUN_AGAIN
  }

  /** The state of the earlier job. */
  enum EarlierState {
    ACTIVE,
    COMMITTED,
    FAILED
  }

  private final JobRequest earlier;
  private final EarlierState state;
  private final JobRequest request;

  ResubmissionPolicy(JobRequest earlier, EarlierState state, JobRequest request) {
    this.earlier = earlier;
    this.state = state;
    this.request = request;
  }

  /** Returns the action, or throws the rejection. */
  Action chooseAction() {
    if (!earlier.getUser().equals(request.getUser())) {
      throw createRejection("is already used by a different job");
    }
    boolean isSameJob = RequestValidator.isSameJob(earlier, request);
    boolean hasRequestId = !request.getRequestId().isEmpty();
    if (isSameJob && hasRequestId && request.getRequestId().equals(earlier.getRequestId())) {
      return Action.REATTACH;
    }
    if (state == EarlierState.FAILED) {
      return isSameJob && !hasRequestId ? Action.REATTACH : Action.RUN_AGAIN;
    }
    if (isSameJob) {
      return Action.COMPARE_WITH_STORAGE;
    }
    if (state == EarlierState.COMMITTED
        && isOverwriting()
        && earlier.getOutputUri().equals(request.getOutputUri())) {
      return Action.RUN_AGAIN;
    }
    throw createRejection(
        "is already used by a different job"
            + (state == EarlierState.COMMITTED
                    && earlier.getOutputUri().equals(request.getOutputUri())
                ? "; pass --overwrite to replace its output"
                : ""));
  }

  /** Returns the action that follows the comparison with storage, or throws the rejection. */
  Action chooseAction(Difference difference) {
    if (difference == Difference.NONE
        || (difference == Difference.PROGRAM_UNVERIFIABLE
            && (state == EarlierState.ACTIVE || !isOverwriting()))) {
      return Action.REATTACH;
    }
    if (state == EarlierState.ACTIVE && difference == Difference.UNVERIFIABLE) {
      throw createRejection(
          "is running, but the release that accepted it logged no digest of its input; wait for it, or cancel it");
    }
    if (difference == Difference.PROGRAM_UNREACHABLE
        && (state == EarlierState.ACTIVE || !isOverwriting())) {
      throw new RequestRejectedException(
          RejectionReason.UNAVAILABLE,
          "Job ID %s %s, but no worker has answered whether the programs that it used without shipping them have changed"
              .formatted(
                  request.getJobId(),
                  state == EarlierState.ACTIVE ? "is running" : "has committed"));
    }
    if (state == EarlierState.ACTIVE) {
      throw createRejection(
          "is running, but "
              + switch (difference) {
                case INPUT_CHANGED -> "its input";
                case PROGRAM_CHANGED, PROGRAM_MISSING ->
                    "a script or module that it used without shipping it";
                default -> "its output path's target";
              }
              + " has changed since it was submitted; cancel it, and then submit it again");
    }
    if (isOverwriting()
        || (difference == Difference.OUTPUT_DELETED && !request.getRequestId().isEmpty())) {
      return Action.RUN_AGAIN;
    }
    if (difference == Difference.OUTPUT_UNREADABLE) {
      throw new RequestRejectedException(
          RejectionReason.UNAVAILABLE,
          "Storage is unavailable: job ID %s has committed, but a file of %s cannot be read; if it is lost, pass --overwrite to replace it"
              .formatted(request.getJobId(), earlier.getOutputUri()));
    }
    throw createRejection(
        switch (difference) {
          case INPUT_CHANGED ->
              "has committed, but its input has changed since it was submitted; pass --overwrite to replace "
                  + earlier.getOutputUri();
          case PROGRAM_CHANGED ->
              "has committed, but a script or module that it used without shipping it has changed since; pass --overwrite to replace "
                  + earlier.getOutputUri();
          case PROGRAM_MISSING ->
              "has committed, but no node that has answered still has a script or module that it used without shipping it; pass --overwrite to replace "
                  + earlier.getOutputUri();
          case OUTPUT_CHANGED ->
              "has committed, but "
                  + earlier.getOutputUri()
                  + " has been changed or replaced since; pass --overwrite to replace it";
          case UNVERIFIABLE ->
              "has committed, but a restored log, or that of an earlier release, cannot show that "
                  + earlier.getOutputUri()
                  + " is still whole and current; pass --overwrite to replace it";
          case CONTENT_UNVERIFIABLE ->
              "has committed, but the coordinator cannot check the content of "
                  + earlier.getOutputUri()
                  + "; pass --overwrite to replace it, or check it with millrace verify if its report still lists the files";
          default ->
              "has committed, but "
                  + earlier.getOutputUri()
                  + " no longer exists; submit it with a new requestId to run it again";
        });
  }

  private boolean isOverwriting() {
    return request.getOverwrite() != OverwriteMode.OVERWRITE_NONE;
  }

  private RequestRejectedException createRejection(String cause) {
    return new RequestRejectedException(
        RejectionReason.CONFLICT, "Job ID " + request.getJobId() + " " + cause);
  }
}
