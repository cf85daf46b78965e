package dev.millrace.coordinator.core.view;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job's status with its input files, finished output files and reconciliation.
 *
 * @param committedRun the last committed run of the job ID, if this later run has not committed
 */
public record JobReport(
    JobStatus status,
    List<InputFileView> inputFiles,
    List<String> skippedInputUris,
    List<PartitionView> partitions,
    List<OutputFileView> outputFiles,
    Reconciliation reconciliation,
    @Nullable JobReport committedRun) {
  public JobReport {
    outputFiles = requireNonNullElse(outputFiles, List.of()); // Absent in a reply of 0.1.0.
  }

  /** A pinned input file. */
  public record InputFileView(String uri, long length) {}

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
