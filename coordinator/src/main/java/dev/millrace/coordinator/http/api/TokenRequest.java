package dev.millrace.coordinator.http.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /api/v1/tokens}. */
public record TokenRequest(
    @Nullable String user,
    boolean administrator,
    boolean monitoring,
    @Nullable Integer maxPriority,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> queues) {
  public TokenRequest(
      String user, boolean administrator, boolean monitoring, @Nullable Integer maxPriority) {
    this(user, administrator, monitoring, maxPriority, null);
  }
}
