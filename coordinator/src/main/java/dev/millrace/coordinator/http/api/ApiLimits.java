package dev.millrace.coordinator.http.api;

import dev.millrace.coordinator.commit.ArtifactStore;
import dev.millrace.coordinator.core.event.Caller;
import dev.millrace.coordinator.core.state.CoreConfig;

/** Limits and defaults that the server enforces and clients need to know. */
public final class ApiLimits {
  public static final int MAX_REQUEST_BYTES = 16 << 20;
  public static final long MAX_ARTIFACT_BYTES = ArtifactStore.MAX_ARTIFACT_BYTES;
  public static final long MAX_WAIT_MILLIS = 60_000;
  public static final int DEFAULT_PRIORITY = 4;
  public static final long DEFAULT_TASK_TIMEOUT_MILLIS =
      CoreConfig.DEFAULT_NO_PROGRESS_TIMEOUT_MILLIS;
  public static final long MIN_TASK_MEMORY_BYTES = 64L << 20;
  public static final int MAX_PRIORITY = Caller.MAX_PRIORITY;

  /** The highest priority of a token that was issued without an explicit right. */
  public static final int DEFAULT_USER_MAX_PRIORITY = 6;

  private ApiLimits() {}
}
