package dev.millrace.engine.format.text;

import dev.millrace.api.internal.CsvParser;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.Syntax;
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
  final FragmentCheck fragmentCheck = new FragmentCheck();

  /** The dialect of the layout, by which a name without a delimiter is looked up. */
  final int namedDialect;

  /** The delimiter of the CSV methods that take none. */
  final char csvDelimiter;

  /** Unescapes the fields of indexed lines, which follow RFC 4180. It never parses. */
  final CsvParser indexedCsv = new CsvParser(',');

  /**
   * The dialect that the job last used in this block, by which the next one is indexed. Only a
   * hint.
   */
  int requestedDialect;

  /** The CSV dialect that the job last used without an index, or NONE. */
  int usedCsvDialect = Dialect.NONE;

  private final boolean needsHeaderConfirmation;
  private @Nullable Header parsedHeader;

  FileState(InputChunk firstChunk, int requestedDialect) {
    this.uri = firstChunk.path();
    this.path = StoragePath.parse(uri).path();
    this.layout = firstChunk.layout();
    this.filter = new RecordFilter(layout);
    this.requestedDialect = requestedDialect;
    this.needsHeaderConfirmation = firstChunk.followsUnconfirmedHeader();
    boolean hasColumns = layout.getColumnCount() > 1 && layout.syntax() != Syntax.LINES;
    namedDialect = hasColumns ? Dialect.ofLayout(layout) : Dialect.ofDelimited('\t');
    csvDelimiter = hasColumns ? layout.delimiter() : ',';
  }

  /** Returns whether a header was found below a title, and no column has been read by name. */
  boolean isHeaderUnconfirmed() {
    return needsHeaderConfirmation && parsedHeader == null;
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
    parsedHeader = new Header(header.line(), dialect);
    return parsedHeader;
  }
}
