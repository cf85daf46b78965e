package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.millrace.api.internal.Bytes;
import dev.millrace.engine.program.InputTally.SkipReason;
import dev.millrace.engine.program.Syntax;
import dev.millrace.engine.program.TextLayout;
import dev.millrace.engine.program.TextLayout.Header;
import dev.millrace.engine.program.TextLayout.RepeatedHeader;
import dev.millrace.engine.table.ColumnNames;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells records from what concatenation, log rotation and spreadsheets leave between them. */
public final class RecordFilter {
  /** What a line is. */
  enum Verdict {
    RECORD(null),
    EMPTY_LINE(SkipReason.EMPTY_LINE),
    BLANK_ROW(SkipReason.BLANK_ROW),
    TITLE(SkipReason.TITLE),
    DIRECTIVE(SkipReason.DIRECTIVE),
    REPEATED_HEADER(SkipReason.REPEATED_HEADER),
    /** A header whose columns differ from the first one's, by which every split reads the file. */
    DIFFERENT_HEADER(null),
    /** A line that equals the header and is a valid record. */
    HEADER_OR_RECORD(null);

    final @Nullable SkipReason skipReason;

    Verdict(@Nullable SkipReason skipReason) {
      this.skipReason = skipReason;
    }
  }

  static final String FIELDS_DIRECTIVE = "#Fields:";

  /** The end-of-file character that {@code copy a+b} appends on Windows. */
  private static final byte CONTROL_Z = 0x1a;

  private final TextLayout layout;
  private final @Nullable Header header;
  private final @Nullable HeaderPattern headerPattern;
  private final List<String> normalizedNames;

  /** Has bit {@code length % 64} set for the length of the header and of each line above it. */
  private final long repeatedLengthMask;

  /** The column whose number shows at once that a line is no header, or -1 if none is needed. */
  final int numericColumnIndex;

  RecordFilter(TextLayout layout) {
    this.layout = layout;
    header = layout.header();
    normalizedNames = header == null ? List.of() : normalizeNames(header.names());
    headerPattern =
        header == null
            ? null
            : new HeaderPattern(header.line(), header.names(), layout.delimiter());
    repeatedLengthMask =
        header == null
            ? 0
            : header.rules().repeatedTitles().stream()
                .mapToLong(line -> 1L << line.length)
                .reduce(
                    requireNonNull(headerPattern).getLengthMask(), (left, right) -> left | right);
    numericColumnIndex =
        header == null || header.rules().repeatedHeader() == RepeatedHeader.KEEP
            ? -1
            : header.rules().numericColumnIndex();
  }

  /**
   * Returns the index after any byte order marks, NULs and Control-Zs that start a line. The line
   * must end with an LF.
   */
  public static int skipNonText(byte[] bytes, int start) {
    int index = start;
    while (true) {
      if (bytes[index] == 0 || bytes[index] == CONTROL_Z) {
        index++;
      } else if (bytes[index] == (byte) 0xef
          && bytes[index + 1] == (byte) 0xbb
          && bytes[index + 2] == (byte) 0xbf) {
        index += 3;
      } else {
        return index;
      }
    }
  }

  /** Returns the end of the line from {@code start} to {@code lineFeed}, without a last CR. */
  static int removeCarriageReturn(byte[] bytes, int start, int lineFeed) {
    return lineFeed > start && bytes[lineFeed - 1] == '\r' ? lineFeed - 1 : lineFeed;
  }

  static List<String> splitDirectiveNames(String directive) {
    String names = directive.substring(FIELDS_DIRECTIVE.length()).trim();
    return List.of(
        names.split(names.contains("\t") ? " *\t *" : names.contains(",") ? " *, *" : " +", -1));
  }

  /**
   * Returns whether all of the line from {@code start} to {@code lineFeed} is a record.
   *
   * @param fieldStart the start of the field at {@link #numericColumnIndex}, or else of any field
   */
  boolean isWholeRecord(byte[] bytes, int start, int lineFeed, int fieldStart) {
    int end = header == null ? lineFeed : removeCarriageReturn(bytes, start, lineFeed);
    boolean isOrdinary =
        bytes[start] > '#'
            && (header == null
                || (bytes[start] != layout.delimiter()
                    && !hasRepeatedLength(end - start)
                    && (numericColumnIndex < 0 || isDigit(bytes[fieldStart]))));
    return isOrdinary
        || (skipNonText(bytes, start) == start
            && classifyLine(bytes, start, removeCarriageReturn(bytes, start, lineFeed), fieldStart)
                == Verdict.RECORD);
  }

  /**
   * Classifies a line, after {@link #skipNonText} and without its terminator.
   *
   * @param fieldStart see {@link #isWholeRecord}
   */
  Verdict classifyLine(byte[] bytes, int start, int end, int fieldStart) {
    if (start == end) {
      return header != null && header.rules().keepsEmptyLines()
          ? Verdict.RECORD
          : Verdict.EMPTY_LINE;
    }
    if (header == null) {
      return layout.syntax() == Syntax.JSON && isBlank(bytes, start, end)
          ? Verdict.BLANK_ROW
          : Verdict.RECORD;
    }
    if (layout.syntax() != Syntax.LINES && isBlank(bytes, start, end)) {
      int width = 1 + Bytes.countByte(bytes, start, end, (byte) layout.delimiter());
      return header.rules().keepsBlankRows() && width == normalizedNames.size()
          ? Verdict.RECORD
          : Verdict.BLANK_ROW;
    }
    if (bytes[start] == '#' && header.rules().hasDirectives()) {
      String line = new String(bytes, start, end - start, UTF_8);
      return line.startsWith(FIELDS_DIRECTIVE) && !splitDirectiveNames(line).equals(header.names())
          ? Verdict.DIFFERENT_HEADER
          : Verdict.DIRECTIVE;
    }
    if (hasRepeatedLength(end - start)) {
      Verdict verdict = classifyRepetition(header, bytes, start, end);
      if (verdict != Verdict.RECORD) {
        return verdict;
      }
    }
    return numericColumnIndex < 0
            || hasNumber(bytes, fieldStart, end)
            || hasNumber(bytes, start, fieldStart)
        ? Verdict.RECORD
        : compareNames(header, Arrays.copyOfRange(bytes, start, end));
  }

  private boolean hasRepeatedLength(int length) {
    return (repeatedLengthMask & (1L << length)) != 0;
  }

  private Verdict classifyRepetition(Header header, byte[] bytes, int start, int end) {
    RepeatedHeader rule = header.rules().repeatedHeader();
    if (rule == RepeatedHeader.KEEP) {
      return Verdict.RECORD;
    }
    if (requireNonNull(headerPattern).matchesAnyOrder(bytes, start, end)) {
      if (!headerPattern.matchesInOrder(bytes, start, end)) {
        return Verdict.DIFFERENT_HEADER;
      }
      return rule == RepeatedHeader.SKIP ? Verdict.REPEATED_HEADER : Verdict.HEADER_OR_RECORD;
    }
    for (byte[] line : header.rules().repeatedTitles()) {
      if (Arrays.equals(bytes, start, end, line, 0, line.length)) {
        return Verdict.TITLE;
      }
    }
    return Verdict.RECORD;
  }

  /** Classifies a line without a number, in a file whose records have one. */
  private Verdict compareNames(Header header, byte[] line) {
    char delimiter = layout.delimiter();
    List<String> values =
        normalizeNames(new SampleRow(line, delimiter, layout.createCsvParser(delimiter), 0).values);
    boolean isHeaderValidRecord = header.rules().repeatedHeader() != RepeatedHeader.SKIP;
    if (values.equals(normalizedNames)) {
      return isHeaderValidRecord ? Verdict.RECORD : Verdict.REPEATED_HEADER;
    }
    return isOtherHeader(values, normalizedNames) ? Verdict.DIFFERENT_HEADER : Verdict.RECORD;
  }

  /** Returns whether at least half of a row's normalized values, or of the names, are in both. */
  static boolean isOtherHeader(List<String> values, List<String> normalizedNames) {
    long nameCount =
        values.stream()
            .distinct()
            .filter(value -> !value.isEmpty() && normalizedNames.contains(value))
            .count();
    boolean hasOtherWidth = values.size() > 1 && values.size() != normalizedNames.size();
    return (nameCount > 1 || hasOtherWidth)
        && 2 * nameCount >= Math.min(values.size(), normalizedNames.size());
  }

  static List<String> normalizeNames(List<String> names) {
    return names.stream().map(name -> ColumnNames.normalizeName(name.replace("\"", ""))).toList();
  }

  /** Returns whether a field from {@code start} on begins with a digit, after a quote or a sign. */
  private boolean hasNumber(byte[] bytes, int start, int end) {
    for (int index = start; index < end; index++) {
      byte value = bytes[index];
      if (isDigit(value)) {
        return true;
      }
      if (value != '"' && value != ' ' && value != '-') {
        index = Bytes.findByte(bytes, index, end, (byte) layout.delimiter());
      }
    }
    return false;
  }

  private static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }

  private boolean isBlank(byte[] bytes, int start, int end) {
    for (int index = start; index < end; index++) {
      byte current = bytes[index];
      if (current == '"'
          && layout.isCsv()
          && bytes[index + 1] == '"'
          && isFieldEnd(bytes[index + 2])) {
        index++;
      } else if (current != ' ' && current != '\t' && current != layout.delimiter()) {
        return false;
      }
    }
    return true;
  }

  private boolean isFieldEnd(byte value) {
    return value == layout.delimiter() || value == '\r' || value == '\n';
  }
}
