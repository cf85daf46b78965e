package dev.millrace.coordinator.http.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /api/v1/jobs}. An absent optional field takes its default. */
public record JobSubmission(
    @Nullable String id,
    @Nullable String name,
    @Nullable Program program,
    @Nullable List<String> inputUris,
    @Nullable String outputUri,
    @Nullable Integer reducerCount,
    @Nullable Long splitBytes,
    @Nullable Integer priority,
    @Nullable Integer maxAttempts,
    @Nullable Boolean backups,
    @Nullable Long deadlineEpochMillis,
    @Nullable Long maxBadRecords,
    @Nullable Long noProgressTimeoutMillis,
    @Nullable String requestId,
    @Nullable Overwrite overwrite,
    @Nullable Boolean allowEmptyInput,
    @Nullable Verify verify,
    @Nullable Long taskMemoryBytes,
    @Nullable Integer umask,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String queue) {
  /** Which tasks run twice, so that a different digest fails the job. */
  public enum Verify {
    SAMPLE,
    ALL,
    OFF
  }

  /** Which existing output directory the job may replace. */
  public enum Overwrite {
    NONE,
    /** Unless it has a partition that the new output lacks. */
    PRESERVING_PARTITIONS,
    ALL
  }

  /** The engine's settings, the user's parameters, and files that were uploaded before. */
  public record Program(
      @Nullable Map<String, String> settings,
      @Nullable Map<String, String> parameters,
      @Nullable List<ArtifactReference> artifacts) {}

  /** An uploaded file, which tasks see as {@code name}. */
  public record ArtifactReference(
      @Nullable String name, @Nullable String sha256, @Nullable Long length, boolean executable) {}
}
