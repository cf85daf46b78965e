package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.view.JobReport;
import dev.millrace.protocol.log.JobTotals;
import dev.millrace.protocol.message.ShuffleTotals;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Checks that a job's winners account for every input byte and every shuffled record. */
final class Reconciler {
  private Reconciler() {}

  /** Describes the first mismatch of a complete job, or returns null if it may commit. */
  static @Nullable String findMismatch(JobTotals totals) {
    if (totals.getInputBytes() != totals.getPlannedInputBytes()) {
      return "maps read "
          + totals.getInputBytes()
          + " of "
          + totals.getPlannedInputBytes()
          + " planned input bytes";
    }
    if (totals.getReducerCount() > 0 && !totals.getProduced().equals(totals.getConsumed())) {
      return "maps produced "
          + formatTotals(totals.getProduced())
          + ", but reducers consumed "
          + formatTotals(totals.getConsumed());
    }
    return null;
  }

  static JobReport.Reconciliation buildView(JobTotals totals) {
    ShuffleTotals produced = totals.getProduced();
    ShuffleTotals consumed = totals.getConsumed();
    return new JobReport.Reconciliation(
        findMismatch(totals) == null,
        totals.getPlannedInputBytes(),
        totals.getInputBytes(),
        produced.getRecordCount(),
        consumed.getRecordCount(),
        produced.getByteCount(),
        consumed.getByteCount(),
        formatChecksum(produced),
        formatChecksum(consumed));
  }

  private static String formatTotals(ShuffleTotals totals) {
    return totals.getRecordCount()
        + " records ("
        + totals.getByteCount()
        + " bytes, checksum "
        + formatChecksum(totals)
        + ")";
  }

  private static String formatChecksum(ShuffleTotals totals) {
    return HexFormat.of().toHexDigits(totals.getChecksum());
  }
}
