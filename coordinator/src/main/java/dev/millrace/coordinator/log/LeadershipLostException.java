package dev.millrace.coordinator.log;

/** The writer no longer leads. Records that it had not confirmed may or may not be in the log. */
public final class LeadershipLostException extends Exception {
  public LeadershipLostException(String message) {
    super(message);
  }
}
