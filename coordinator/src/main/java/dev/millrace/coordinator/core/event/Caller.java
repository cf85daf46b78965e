package dev.millrace.coordinator.core.event;

/**
 * The authenticated user behind a request, and that user's rights.
 *
 * @param monitoring whether the caller may only read what every user may read
 */
public record Caller(String user, boolean administrator, int maxPriority, boolean monitoring) {
  public static final int MAX_PRIORITY = 9;

  public Caller(String user, boolean administrator, int maxPriority) {
    this(user, administrator, maxPriority, false);
  }

  /** Returns whether this caller may change the jobs of {@code owner} and read their records. */
  public boolean canActAs(String owner) {
    return administrator || (!monitoring && user.equals(owner));
  }
}
