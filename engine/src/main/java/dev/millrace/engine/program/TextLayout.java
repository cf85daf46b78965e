package dev.millrace.engine.program;

import dev.millrace.api.internal.CsvParser;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the records of one file are written. Every split of the file has the same layout.
 *
 * @param isPadded whether spaces around a CSV field are not part of it, as after the header's
 *     delimiters
 */
public record TextLayout(Syntax syntax, char delimiter, boolean isPadded, @Nullable Header header) {
  public static final TextLayout LINES = new TextLayout(Syntax.LINES, '\t', false, null);

  /** What identified a header. */
  public enum HeaderKind {
    /** It is the first line, or it holds the columns that a typed job reads. */
    CERTAIN,
    /** It follows lines that look like a title. Only reading a column by name confirms that. */
    AFTER_TITLE,
    /** It is a {@code #Fields:} directive, so that other lines with {@code #} are not records. */
    DIRECTIVE
  }

  /**
   * A file's column names.
   *
   * @param line the names as the file's delimiter separates them
   * @param endOffset the offset of the next line
   * @param preamble the lines above it, which concatenation repeats with it
   */
  @SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
  public record Header(
      byte[] line, List<String> names, long endOffset, HeaderKind kind, List<byte[]> preamble) {}

  public boolean isCsv() {
    return syntax == Syntax.CSV;
  }

  /** Returns the header's number of columns, or 0. */
  public int getColumnCount() {
    return header == null ? 0 : header.names().size();
  }

  /** Returns the offset before which the file has no record. */
  public long getDataOffset() {
    return header == null ? 0 : header.endOffset();
  }

  /** Returns a new parser of CSV with {@code fieldDelimiter}, which a job may choose itself. */
  public CsvParser createCsvParser(char fieldDelimiter) {
    return fieldDelimiter == delimiter
        ? new CsvParser(delimiter, isPadded, getColumnCount())
        : new CsvParser(fieldDelimiter);
  }
}
