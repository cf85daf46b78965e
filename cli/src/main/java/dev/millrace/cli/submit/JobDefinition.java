package dev.millrace.cli.submit;

import dev.millrace.coordinator.http.api.JobSubmission;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that determines a job's output, on a cluster or in a sequential run.
 *
 * @param inputUris absolute files, directories or globs
 * @param outputUri absolute; null only for a local run that commits nothing
 * @param reducerCount null to derive it from the input; 0 for a map-only job
 * @param splitBytes null to derive it from the input
 * @param overwrite which existing output the job may replace
 */
public record JobDefinition(
    PreparedProgram program,
    List<String> inputUris,
    @Nullable String outputUri,
    @Nullable Integer reducerCount,
    @Nullable Long splitBytes,
    long maxBadRecords,
    JobSubmission.Overwrite overwrite,
    boolean allowEmptyInput) {
  /** Defines a job that needs an input with files and an output that does not exist. */
  public JobDefinition(
      PreparedProgram program,
      List<String> inputUris,
      @Nullable String outputUri,
      @Nullable Integer reducerCount,
      @Nullable Long splitBytes,
      long maxBadRecords) {
    this(
        program,
        inputUris,
        outputUri,
        reducerCount,
        splitBytes,
        maxBadRecords,
        JobSubmission.Overwrite.NONE,
        false);
  }

  JobDefinition withPathRules(JobSubmission.Overwrite newOverwrite, boolean newAllowEmptyInput) {
    return new JobDefinition(
        program,
        inputUris,
        outputUri,
        reducerCount,
        splitBytes,
        maxBadRecords,
        newOverwrite,
        newAllowEmptyInput);
  }

  public JobDefinition withSettings(Map<String, String> newSettings) {
    return withPartitioning(newSettings, reducerCount);
  }

  public JobDefinition withPartitioning(
      Map<String, String> newSettings, @Nullable Integer newReducerCount) {
    return new JobDefinition(
        program.withSettings(newSettings),
        inputUris,
        outputUri,
        newReducerCount,
        splitBytes,
        maxBadRecords,
        overwrite,
        allowEmptyInput);
  }
}
