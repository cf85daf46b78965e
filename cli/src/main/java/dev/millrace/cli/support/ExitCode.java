package dev.millrace.cli.support;

/** The exit codes of every command. */
public enum ExitCode {
  /** The command succeeded; for {@code run} and {@code wait}, the job is committed. */
  SUCCESS(0),
  /** The job failed or was cancelled, or the operation failed. */
  FAILED(1),
  /** The arguments are invalid or the request was refused. Nothing was started. */
  USAGE(2),
  /** No leading coordinator answered. A submitted job may still commit. */
  UNKNOWN_OUTCOME(3);

  private final int value;

  ExitCode(int value) {
    this.value = value;
  }

  public int getValue() {
    return value;
  }
}
