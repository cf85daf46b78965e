package dev.millrace.coordinator.core.event;

import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.JobKey;

/** An action that the process around the state machine performs. */
public sealed interface Command {
  /** Sends in order for each connection. A message for a closed connection is dropped. */
  record Send(long connectionId, CoordinatorMessage message) implements Command {}

  /** Closes a connection after the messages that were sent before. */
  record Disconnect(long connectionId) implements Command {}

  /** Answers a {@code Request<T>}; {@code value} is a {@code T}. */
  record Reply(long requestId, Object value) implements Command {}

  /** Refuses a request; {@code message} is shown to the user. */
  record Reject(long requestId, RejectionReason reason, String message) implements Command {}

  /**
   * Runs once, beside the state machine, on behalf of {@code user}. The core retries, and runs one
   * at a time for a job.
   */
  record RunStorageOperation(long operationId, String user, StorageOperation operation)
      implements Command {}

  /** The job has left the history, so its task logs can be deleted. */
  record DeleteTaskLogs(JobKey job) implements Command {}

  /** Writes a line for the operator to the process's diagnostic log. */
  record LogDiagnostic(boolean warning, String message) implements Command {}
}
