package dev.millrace.cli.compile;

/** A job that cannot be submitted. The message is complete and needs no stack trace. */
public final class JobCompileException extends Exception {

  JobCompileException(String message) {
    super(message);
  }

  JobCompileException(String message, Throwable cause) {
    super(message, cause);
  }
}
