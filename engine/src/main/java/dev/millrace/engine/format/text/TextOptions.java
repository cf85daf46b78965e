package dev.millrace.engine.format.text;

import dev.millrace.engine.program.Syntax;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a job's options and a file's name say about the file.
 *
 * @param syntax null if the file's first lines decide
 * @param hasHeader whether the file, unless it is JSON, starts with column names
 * @param columnNames the columns that a typed job reads; empty for a job that reads lines
 * @param mayBeCsv whether nothing declares the format, so that a file which is divided into lines
 *     must hold no CSV record of several
 */
public record TextOptions(
    @Nullable Syntax syntax,
    boolean hasHeader,
    List<String> columnNames,
    Charset encoding,
    boolean mayBeCsv) {
  public TextOptions(
      @Nullable Syntax syntax, boolean hasHeader, List<String> columnNames, Charset encoding) {
    this(syntax, hasHeader, columnNames, encoding, false);
  }

  /** Returns the options of UTF-8 lines that only the job interprets. */
  public static TextOptions forLines(boolean hasHeader) {
    return new TextOptions(Syntax.LINES, hasHeader, List.of(), StandardCharsets.UTF_8);
  }

  /** Returns whether the file's layout depends on its first lines. */
  public boolean needsFirstLines() {
    return hasHeader || syntax == null || syntax == Syntax.CSV;
  }
}
