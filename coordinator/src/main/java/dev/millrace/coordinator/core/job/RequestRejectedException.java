package dev.millrace.coordinator.core.job;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.event.Command;
import dev.millrace.coordinator.core.event.RejectionReason;

/** Refuses the request that is being handled, before it has changed any state. */
final class RequestRejectedException extends RuntimeException {
  private final RejectionReason reason;

  RequestRejectedException(RejectionReason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  Command.Reject toCommand(long requestId) {
    return new Command.Reject(requestId, reason, requireNonNull(getMessage()));
  }
}
