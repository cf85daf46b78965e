package dev.millrace.coordinator.core.view;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A job's status with its input files, finished output files and reconciliation.
 *
 * @param provenance null unless the caller is the owner or an administrator
 * @param committedRun the last committed run of the job ID, if this later run has not committed
 */
public record JobReport(
    JobStatus status,
    List<InputFileView> inputFiles,
    List<String> skippedInputUris,
    List<PartitionView> partitions,
    List<OutputFileView> outputFiles,
    Reconciliation reconciliation,
    @Nullable Provenance provenance,
    @Nullable JobReport committedRun) {
  public JobReport {
    outputFiles = requireNonNullElse(outputFiles, List.of()); // Absent in a reply of 0.1.0.
  }

  /** A pinned input file. {@code version} is its inode or file ID, or its S3 version or ETag. */
  public record InputFileView(
      String uri, long length, String version, long modificationEpochMillis) {}

  /**
   * What a run was computed from. Values that may be secret are redacted.
   *
   * @param inputSnapshots the snapshot ID of each input table, by URI
   * @param fileChecksums the SHA-256 of the program and each side file, by name
   * @param commitId of a table, the property {@code millrace.run} in the snapshot's summary
   */
  public record Provenance(
      List<String> inputUris,
      Map<String, String> inputSnapshots,
      Map<String, String> fileChecksums,
      Map<String, String> parameters,
      Map<String, String> settings,
      String buildId,
      String commitId) {}

  /**
   * An output file. {@code path} is relative to the output, and {@code crc32c} eight hex digits.
   */
  public record OutputFileView(String path, long length, long recordCount, String crc32c) {}

  /** The totals that must be equal before a job commits. Checksums are sixteen hex digits. */
  public record Reconciliation(
      boolean balanced,
      long plannedInputBytes,
      long readInputBytes,
      long producedRecords,
      long consumedRecords,
      long producedBytes,
      long consumedBytes,
      String producedChecksum,
      String consumedChecksum) {}
}
