package dev.millrace.engine.task;

import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.segment.SegmentEncoding;
import dev.millrace.storage.StoragePath;

/**
 * What one attempt computes.
 *
 * @param taskIndex the index of the split or of the partition
 * @param partitionCount the number of reducers; 0 for a map-only job
 * @param stagedFile a path in the job's attempt directory that no other attempt uses. Suffixes are
 *     appended to it: that of the output compression for rows, and {@code .bad} for skipped
 *     records.
 */
public record TaskDefinition(
    JobProgram program,
    JobSettings settings,
    SegmentEncoding encoding,
    int taskIndex,
    int partitionCount,
    StoragePath stagedFile) {}
