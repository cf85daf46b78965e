package dev.millrace.coordinator.core.state;

import dev.millrace.protocol.log.PlannedSplit;
import dev.millrace.protocol.message.CsvEvidence;
import dev.millrace.protocol.message.InputRange;
import dev.millrace.protocol.message.MapResult;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds a file that one map read as CSV, and in which another found an unbalanced quote. */
final class CsvFileCheck {
  /** Evidence describes the input, so it stays valid when its winner is replaced. */
  private final Map<String, CsvEvidence.Builder> evidenceByUri = new HashMap<>();

  private @Nullable String failure;

  void addResult(PlannedSplit split, MapResult result) {
    int rangeCount = Math.min(split.getRangesCount(), result.getCsvEvidenceCount());
    for (int rangeIndex = 0; rangeIndex < rangeCount; rangeIndex++) {
      InputRange range = split.getRanges(rangeIndex);
      if (range.getLength() < range.getFileLength()) {
        addEvidence(range.getUri(), result.getCsvEvidence(rangeIndex));
      }
    }
  }

  @Nullable String getFailure() {
    return failure;
  }

  private void addEvidence(String uri, CsvEvidence evidence) {
    CsvEvidence.Builder merged =
        evidenceByUri.computeIfAbsent(uri, _ -> CsvEvidence.newBuilder()).mergeFrom(evidence);
    if (failure == null && merged.getIsCsv() && merged.hasFragmentOffset()) {
      failure =
          "Cannot read "
              + uri
              + ": the CSV line at offset "
              + merged.getFragmentOffset()
              + " has an unbalanced quote; line breaks inside quoted fields are not supported";
    }
  }
}
