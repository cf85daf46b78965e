package dev.millrace.engine.line;

import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvUsage;
import dev.millrace.api.internal.UnbalancedQuoteException;
import dev.millrace.engine.program.CsvEvidence;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Refuses CSV records of several lines in one file of a split, also if the job parses only their
 * inner lines, which look like records. {@code millrace_csv.py} applies the same rules.
 *
 * <p>A <em>fragment</em> is a line that may be the first or last of such a record. It may also be a
 * log line with a stray quote, so it is refused only if the file is known to be CSV: by its name,
 * because the job parses one of its lines as CSV, or because the fragment follows RFC 4180. {@link
 * CsvEvidence} extends this rule to the other splits of the file.
 */
final class CsvRecordCheck {
  private static final byte QUOTE = '"';

  /** Whether the file is known to be CSV. */
  boolean isCsv;

  private final boolean hasCsvCalls;
  private final char[] delimiters;
  private final CsvUsage usage = CsvUsage.forCurrentThread();
  private @Nullable String fragmentDescription;
  private @Nullable Long fragmentOffset;

  /**
   * @param delimiters those of the job's calls of CSV methods; empty if it has none
   */
  CsvRecordCheck(String path, byte @Nullable [] header, String delimiters) {
    this.hasCsvCalls = !delimiters.isEmpty();
    this.delimiters = delimiters.toCharArray();
    this.isCsv = hasCsvCalls && hasCsvExtension(path);
    usage.takeMaxParsedBytes(); // Discards what setUp or an earlier task parsed.
    if (header != null
        && Bytes.countByte(header, 0, header.length, QUOTE) % 2 != 0
        && followsRfc4180(header, 0, header.length)) {
      isCsv = true;
      fragmentDescription = "the CSV header";
    }
  }

  CsvEvidence getEvidence() {
    return new CsvEvidence(isCsv, fragmentOffset);
  }

  boolean isEnabled() {
    return hasCsvCalls || isCsv;
  }

  /**
   * Checks the line from {@code start} to {@code end} of {@code block}, after the job has seen it.
   *
   * @throws UnbalancedQuoteException if the file is CSV and this or an earlier line is a fragment
   */
  void checkLine(LineBlock block, int start, int end) {
    isCsv = isCsv || wasParsedAsText(block.bytes, start, end);
    if (inspectLine(block.bytes, start, end)) {
      fragmentOffset = block.baseOffset + start;
      fragmentDescription = "the CSV line at offset " + fragmentOffset;
    }
    checkEarlierLines();
  }

  /** Like {@link #checkLine}, for a line that is known to be a whole record. */
  void checkEarlierLines() {
    if (isCsv && fragmentDescription != null) {
      throw new UnbalancedQuoteException(fragmentDescription);
    }
  }

  private boolean wasParsedAsText(byte[] bytes, int start, int end) {
    int parsedBytes = usage.takeMaxParsedBytes();
    return parsedBytes > 0
        && parsedBytes >= TextAccess.wrapBytes(bytes, start, end).trim().getByteCount();
  }

  /** Returns whether the line is the fragment to report. Sets {@link #isCsv} if it shows that. */
  private boolean inspectLine(byte[] bytes, int start, int end) {
    int quoteCount = Bytes.countByte(bytes, start, end, QUOTE);
    if (quoteCount % 2 == 0) {
      return quoteCount > 0 && fragmentDescription == null && hasOpenField(bytes, start, end);
    }
    if (followsRfc4180(bytes, start, end)) {
      isCsv = true;
      return true;
    }
    return fragmentDescription == null;
  }

  private boolean followsRfc4180(byte[] bytes, int start, int end) {
    for (char delimiter : delimiters) {
      if (followsRfc4180(bytes, start, end, delimiter)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a line is well-formed fields, of which the last may lack its closing quote. In
   * RFC 4180, an unquoted field holds no quote and no tab.
   */
  private static boolean followsRfc4180(byte[] bytes, int start, int end, char delimiter) {
    boolean isQuoted = false;
    int previous = delimiter;
    for (int index = start; index < end; index++) {
      byte current = bytes[index];
      if (!isQuoted && current != delimiter) {
        boolean isMalformed =
            current == QUOTE
                ? previous != delimiter && previous != QUOTE
                : previous == QUOTE || current == '\t';
        if (isMalformed) {
          return false;
        }
      }
      isQuoted ^= current == QUOTE;
      previous = current;
    }
    return true;
  }

  private boolean hasOpenField(byte[] bytes, int start, int end) {
    for (char delimiter : delimiters) {
      if (endsInQuotedField(bytes, start, end, delimiter)) {
        // A complete record can look open with a delimiter that it does not use.
        return !followsRfc4180(bytes, start, end);
      }
    }
    return false;
  }

  /** Parses as spreadsheets do: a quote opens a field only as its first character. */
  private static boolean endsInQuotedField(byte[] bytes, int start, int end, char delimiter) {
    boolean isQuoted = false;
    int afterClosingQuote = start;
    for (int index = Bytes.findByte(bytes, start, end, QUOTE);
        index < end;
        index = Bytes.findByte(bytes, index + 1, end, QUOTE)) {
      if (isQuoted) {
        afterClosingQuote = index + 1;
      }
      isQuoted = !isQuoted && (index == afterClosingQuote || bytes[index - 1] == delimiter);
    }
    return isQuoted;
  }

  private static boolean hasCsvExtension(String path) {
    String name = path.substring(path.lastIndexOf('/') + 1).toLowerCase(Locale.ROOT);
    return name.endsWith(".csv") || name.contains(".csv.");
  }
}
