package dev.millrace.systemtests.check;

/** Evidence that {@code subject}, usually a job, broke the promise of {@code checkerName}. */
public record Violation(String checkerName, String subject, String description) {
  @Override
  public String toString() {
    return checkerName + ": " + subject + ": " + description;
  }
}
