package dev.millrace.engine.format.text;

import dev.millrace.api.internal.CsvParser;
import dev.millrace.engine.input.StorageFailures;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.Syntax;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.program.TextLayout;
import dev.millrace.storage.StoragePath;
import org.jspecify.annotations.Nullable;

/**
 * What the lines of one input file share within a split: its path, its layout and how it is read.
 */
final class FileState {
  final String uri;
  final String path;
  final TextLayout layout;
  final RecordFilter filter;

  /** Whether fields may be quoted although the file is not read as CSV. */
  final boolean checksQuotes;

  /** The dialect of the layout, by which a name without a delimiter is looked up. */
  final int namedDialect;

  /** Unescapes the fields of indexed lines, which follow RFC 4180. It never parses. */
  final CsvParser indexedCsv = new CsvParser(',');

  /**
   * The dialect that the job last used in this block, by which the next one is indexed. Only a
   * hint.
   */
  int requestedDialect;

  /** Fails the task even if the job catches it. */
  private @Nullable TaskFailure failure;

  private @Nullable Header parsedHeader;

  FileState(InputChunk firstChunk, int requestedDialect) {
    this.uri = firstChunk.path();
    this.path = StoragePath.parse(uri).path();
    this.layout = firstChunk.layout();
    this.filter = new RecordFilter(layout);
    this.requestedDialect = requestedDialect;
    checksQuotes =
        layout.syntax() == Syntax.DELIMITED && layout.quoting() != TextLayout.Quoting.NONE;

    boolean hasColumns = layout.header() != null && layout.syntax() != Syntax.LINES;
    namedDialect = hasColumns ? Dialect.ofLayout(layout) : Dialect.ofDelimited('\t');
  }

  /** Fails the task unless the job may parse records as CSV with {@code delimiter}. */
  void checkCsvAllowed(char delimiter) {
    if (!layout.allowsCsv(delimiter)) {
      failure =
          StorageFailures.toTaskFailure(
              new InvalidInputException(
                  uri,
                  ("the job parses it as CSV with the delimiter '%c', which its first rows do not show."
                          + " Pass --input-format csv --delimiter '%<c', or --input-format text if there are no"
                          + " line breaks inside quoted fields")
                      .formatted(delimiter)));
    }
    throwIfFailed();
  }

  void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }

  /** Returns whether the file's records were assembled from lines by {@code dialect}. */
  boolean isReadAs(int dialect) {
    return layout.isCsv() && dialect == Dialect.ofLayout(layout);
  }

  /** Returns the index of a named field in a line of {@code fieldCount} fields. */
  int getColumnIndex(int dialect, String name, int fieldCount) {
    Header current = parsedHeader;
    if (current == null || current.dialect != dialect) {
      current = parseHeader(dialect, name);
    }
    return current.getColumnIndex(name, fieldCount);
  }

  private Header parseHeader(int dialect, String name) {
    TextLayout.Header header = layout.header();
    if (header == null) {
      throw new IllegalArgumentException(
          "reading field \"" + name + "\" by name needs the --header option");
    }
    parsedHeader = new Header(header.line(), dialect, layout);
    return parsedHeader;
  }
}
