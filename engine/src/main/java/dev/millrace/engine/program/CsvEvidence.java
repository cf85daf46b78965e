package dev.millrace.engine.program;

import org.jspecify.annotations.Nullable;

/**
 * What a split shows about one file. A job fails if a file is CSV and has a fragment, even if
 * different splits show the two.
 *
 * @param fragmentOffset the offset of the first line with an unbalanced quote, which may be part of
 *     a CSV record of several lines
 */
public record CsvEvidence(boolean isCsv, @Nullable Long fragmentOffset) {
  public static final CsvEvidence NONE = new CsvEvidence(false, null);

  CsvEvidence mergeWith(CsvEvidence later) {
    return new CsvEvidence(
        isCsv || later.isCsv, fragmentOffset != null ? fragmentOffset : later.fragmentOffset);
  }
}
