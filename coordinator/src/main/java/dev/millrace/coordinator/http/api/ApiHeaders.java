package dev.millrace.coordinator.http.api;

/** The names of the HTTP headers that are specific to Millrace. */
public final class ApiHeaders {
  /** Marks each reply of a leader that may have a successor of which it cannot learn. */
  public static final String LOG_STALLED = "Millrace-Log-Stalled";

  private ApiHeaders() {}
}
