package dev.millrace.cli.submit;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that determines a job's output, on a cluster or in a sequential run.
 *
 * @param inputUris absolute files, directories or globs
 * @param outputUri absolute; null only for a local run that commits nothing
 * @param reducerCount null to derive it from the input; 0 for a map-only job
 * @param splitBytes null to derive it from the input
 */
public record JobDefinition(
    PreparedProgram program,
    List<String> inputUris,
    @Nullable String outputUri,
    @Nullable Integer reducerCount,
    @Nullable Long splitBytes,
    long maxBadRecords) {}
