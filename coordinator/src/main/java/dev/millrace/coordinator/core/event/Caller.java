package dev.millrace.coordinator.core.event;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/**
 * The authenticated user behind a request, and that user's rights.
 *
 * @param monitoring whether the caller may only read what every user may read
 */
public record Caller(
    String user, boolean administrator, int maxPriority, boolean monitoring, List<String> queues) {
  public static final int MAX_PRIORITY = 9;

  public Caller {
    queues = requireNonNullElse(queues, List.of()); // Absent in a reply of 0.4.0.
  }

  public Caller(String user, boolean administrator, int maxPriority) {
    this(user, administrator, maxPriority, false, List.of());
  }

  /** Returns whether this caller may change the jobs of {@code owner} and read their records. */
  public boolean canActAs(String owner) {
    return administrator || (!monitoring && user.equals(owner));
  }
}
