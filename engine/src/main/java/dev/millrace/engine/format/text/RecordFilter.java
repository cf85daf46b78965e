package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.engine.program.Syntax;
import dev.millrace.engine.program.TextLayout;
import dev.millrace.engine.program.TextLayout.Header;
import dev.millrace.engine.program.TextLayout.HeaderKind;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells records from what concatenation, log rotation and spreadsheets leave between them. */
public final class RecordFilter {
  /** What a line is. */
  public enum Verdict {
    RECORD,
    /** A blank row, a directive or a repetition of the header or its title. */
    SKIPPED,
    /** A header whose columns differ from the first one's, by which every split reads the file. */
    DIFFERENT_HEADER,
    /** A line that equals a header of one column. */
    HEADER_OR_RECORD
  }

  /** The end-of-file character that {@code copy a+b} appends on Windows. */
  private static final byte CONTROL_Z = 0x1a;

  private static final byte[] FIELDS_DIRECTIVE = "#Fields:".getBytes(ISO_8859_1);

  private final TextLayout layout;
  private final @Nullable Header header;
  private final boolean skipsBlankRows;
  private final boolean skipsDirectives;

  /** Null unless the header has several columns. */
  private final @Nullable HeaderMatcher headerMatcher;

  private final int maxPreambleLength;

  public RecordFilter(TextLayout layout) {
    this.layout = layout;
    header = layout.header();
    skipsBlankRows =
        layout.syntax() == Syntax.JSON
            || (layout.syntax() != Syntax.LINES && layout.getColumnCount() > 1);
    skipsDirectives = header != null && header.kind() == HeaderKind.DIRECTIVE;
    headerMatcher =
        header != null && layout.getColumnCount() > 1
            ? new HeaderMatcher(header.line(), layout.delimiter())
            : null;
    maxPreambleLength =
        header == null
            ? 0
            : header.preamble().stream().mapToInt(text -> text.length).max().orElse(0);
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
  public static int removeCarriageReturn(byte[] bytes, int start, int lineFeed) {
    return lineFeed > start && bytes[lineFeed - 1] == '\r' ? lineFeed - 1 : lineFeed;
  }

  /** Returns whether all of the line from {@code start} to {@code lineFeed} is a record. */
  public boolean isWholeRecord(byte[] bytes, int start, int lineFeed) {
    if (bytes[start] > CONTROL_Z && header == null && !skipsBlankRows) {
      return true;
    }
    int end = removeCarriageReturn(bytes, start, lineFeed);
    return start < end
        && skipNonText(bytes, start) == start
        && classifyLine(bytes, start, end) == Verdict.RECORD;
  }

  /** Classifies a line that is not empty, after {@link #skipNonText} and without its terminator. */
  public Verdict classifyLine(byte[] bytes, int start, int end) {
    if (skipsBlankRows && isBlank(bytes, start, end)) {
      return Verdict.SKIPPED;
    }
    if (header == null) {
      return Verdict.RECORD;
    }
    if (skipsDirectives && bytes[start] == '#') {
      return classifyDirective(header, bytes, start, end);
    }
    int length = end - start;
    if (length <= maxPreambleLength && isPreamble(header, bytes, start, end)) {
      return Verdict.SKIPPED;
    }
    if (headerMatcher != null) {
      return headerMatcher.classifyLine(bytes, start, end);
    }
    return Arrays.equals(bytes, start, end, header.line(), 0, header.line().length)
        ? Verdict.HEADER_OR_RECORD
        : Verdict.RECORD;
  }

  static boolean isFieldsDirective(byte[] bytes, int start, int end) {
    int prefixEnd = Math.min(end, start + FIELDS_DIRECTIVE.length);
    return Arrays.equals(bytes, start, prefixEnd, FIELDS_DIRECTIVE, 0, FIELDS_DIRECTIVE.length);
  }

  static String getDirectiveNames(String line) {
    return line.substring(FIELDS_DIRECTIVE.length).trim();
  }

  static List<String> splitDirectiveNames(String names) {
    return List.of(names.split(names.contains("\t") ? "\t" : names.contains(",") ? "," : " +", -1));
  }

  private static boolean isPreamble(Header header, byte[] bytes, int start, int end) {
    for (byte[] line : header.preamble()) {
      if (line.length == end - start && Arrays.equals(bytes, start, end, line, 0, line.length)) {
        return true;
      }
    }
    return false;
  }

  private static Verdict classifyDirective(Header header, byte[] bytes, int start, int end) {
    String line = new String(bytes, start, end - start, UTF_8);
    return isFieldsDirective(bytes, start, end)
            && !splitDirectiveNames(getDirectiveNames(line)).equals(header.names())
        ? Verdict.DIFFERENT_HEADER
        : Verdict.SKIPPED;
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
