package dev.millrace.cli.client;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.coordinator.http.api.ApiError;
import dev.millrace.coordinator.http.api.ErrorCode;

/** The leader answered a request with an error that a retry would not change. */
public final class RequestRefusedException extends CommandException {
  private final ErrorCode code;

  RequestRefusedException(ApiError error) {
    super(
        error.code() == ErrorCode.INTERNAL || error.code() == ErrorCode.SUPERSEDED
            ? ExitCode.UNKNOWN_OUTCOME
            : ExitCode.USAGE,
        error.message());
    this.code = error.code();
  }

  public ErrorCode getCode() {
    return code;
  }
}
