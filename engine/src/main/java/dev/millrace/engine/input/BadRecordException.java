package dev.millrace.engine.input;

/** The map function rejected a record that may not be skipped. The message is for the user. */
public final class BadRecordException extends RuntimeException {
  public BadRecordException(String message) {
    super(message);
  }
}
