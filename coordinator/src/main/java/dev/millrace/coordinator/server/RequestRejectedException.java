package dev.millrace.coordinator.server;

import dev.millrace.coordinator.core.event.RejectionReason;

/** A refused request, with a message for the user. */
public final class RequestRejectedException extends RuntimeException {
  private final RejectionReason reason;

  public RequestRejectedException(RejectionReason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public RejectionReason getReason() {
    return reason;
  }
}
