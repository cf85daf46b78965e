package dev.millrace.coordinator.core.event;

import static java.util.Objects.requireNonNull;

/** A request that was refused before it changed any state, with a message for the user. */
public final class RequestRejectedException extends RuntimeException {
  private final RejectionReason reason;

  public RequestRejectedException(RejectionReason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public RejectionReason getReason() {
    return reason;
  }

  public Command.Reject toCommand(long requestId) {
    return new Command.Reject(requestId, reason, requireNonNull(getMessage()));
  }
}
