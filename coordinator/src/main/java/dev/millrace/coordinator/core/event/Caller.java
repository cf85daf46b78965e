package dev.millrace.coordinator.core.event;

/** The authenticated user behind a request, and that user's rights. */
public record Caller(String user, boolean administrator, int maxPriority) {
  public static final int MAX_PRIORITY = 9;

  /** Returns whether this caller may change the jobs of {@code owner} and read their records. */
  public boolean canActAs(String owner) {
    return administrator || user.equals(owner);
  }
}
