package dev.millrace.cli.support;

import org.jspecify.annotations.Nullable;

/** An expected error, which ends a command with its message and without a stack trace. */
public class CommandException extends RuntimeException {

  private final ExitCode exitCode;

  public CommandException(ExitCode exitCode, @Nullable String message) {
    this(exitCode, message, null);
  }

  public CommandException(ExitCode exitCode, @Nullable String message, @Nullable Throwable cause) {
    super(message, cause);
    this.exitCode = exitCode;
  }

  public ExitCode getExitCode() {
    return exitCode;
  }
}
