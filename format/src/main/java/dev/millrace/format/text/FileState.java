package dev.millrace.format.text;

import dev.millrace.api.internal.CsvParser;
import dev.millrace.api.internal.Utf8;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.range.StorageFailures;
import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.InputTally;
import dev.millrace.format.record.Syntax;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.format.record.TextLayout;
import dev.millrace.format.vector.ColumnNames;
import dev.millrace.format.vector.Field;
import dev.millrace.storage.StoragePath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the lines of one input file share within a split: its path, its layout and how it is read.
 */
final class FileState {
  /** Bounds the cache of a job that looks up names which it finds in its data. */
  private static final int MAX_CACHED_NAME_COUNT = 10_000;

  final String uri;
  final String path;
  final TextLayout layout;
  final RecordFilter filter;
  final int columnCount;
  final boolean checksQuotes;

  /** The dialect of the layout, by which a name without a delimiter is looked up. */
  final int namedDialect;

  /** Unescapes indexed fields, and holds the cells of a typed job's current row otherwise. */
  final CsvParser csvParser;

  /**
   * The dialect that the job last used in this block, by which the next one is indexed. Only a
   * hint.
   */
  int requestedDialect;

  private final InputTally tally;

  /** Fails the task even if the job catches it. */
  private @Nullable TaskFailure failure;

  // The header as headerDialect splits it. The keys are the job's own strings.
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private List<String> names = List.of();
  private int nameCount;
  private int headerDialect = Dialect.NONE;

  FileState(InputChunk firstChunk) {
    this.uri = firstChunk.path();
    this.path = StoragePath.parse(uri).path();
    this.layout = firstChunk.layout();
    this.tally = firstChunk.tally();
    this.filter = new RecordFilter(layout);
    columnCount = layout.getColumnCount();
    csvParser = layout.createCsvParser(layout.delimiter());
    requestedDialect = Dialect.ofLayout(layout);
    checksQuotes = layout.checksQuotes();

    boolean hasColumns = layout.isCsv() || layout.syntax() == Syntax.DELIMITED;
    namedDialect = hasColumns ? Dialect.ofLayout(layout) : Dialect.ofDelimited('\t');
  }

  /** Fails the task unless the job may parse records as CSV with {@code delimiter}. */
  void checkCsvAllowed(char delimiter) {
    if (!layout.allowsAnyCsv()
        && (layout.syntax() == Syntax.LINES || delimiter != layout.delimiter())) {
      throw failTask(
          ("the job parses it as CSV with the delimiter '%c', which its first rows do not show."
                      + " Pass --input-format csv --delimiter '%<c', or --input-format text if there are no"
                      + " line breaks inside quoted fields")
                  .formatted(delimiter)
              + (layout.isCsv()
                  ? ". The first rows suggest --delimiter '" + layout.delimiter() + "'"
                  : ""));
    }
    throwIfFailed();
  }

  /** Returns a failure that ends the task even if the job catches it. */
  TaskFailure failTask(String problem) {
    failure = StorageFailures.toTaskFailure(new InvalidInputException(uri, problem));
    return failure;
  }

  void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }

  /** Returns the index of a named field in a line of {@code fieldCount} fields. */
  int getColumnIndex(int dialect, String name, int fieldCount) {
    Integer index = indexesByName.get(name);
    return index != null && dialect == headerDialect && fieldCount == nameCount
        ? index
        : findColumnIndex(dialect, name, fieldCount);
  }

  static IllegalArgumentException createFieldCountError(
      int fieldCount, int expected, String advice) {
    return new IllegalArgumentException(
        "the line's field count is " + fieldCount + " but the header's is " + expected + advice);
  }

  private int findColumnIndex(int dialect, String name, int fieldCount) {
    TextLayout.Header header = layout.header();
    if (header == null) {
      throw new IllegalArgumentException(
          "reading field \"" + name + "\" by name needs the --header option");
    }
    byte[] line = header.line();
    if (dialect != headerDialect || indexesByName.size() == MAX_CACHED_NAME_COUNT) {
      Utf8.checkValid(line, 0, line.length);
      char delimiter = Dialect.getDelimiter(dialect);
      CsvParser parser = Dialect.isCsv(dialect) ? layout.createCsvParser(delimiter) : null;
      names = new SampleRow(line, delimiter, parser, 0).values;
      nameCount = names.size();
      headerDialect = dialect;
      indexesByName.clear();
    }
    List<Integer> matches =
        ColumnNames.listMatches(Field.of(name, DataType.Kind.TEXT), List.of(), names);
    if (matches.size() != 1) {
      throw new IllegalArgumentException(
          "column \"%s\" %s in the header %s%s"
              .formatted(
                  name,
                  matches.isEmpty() ? "is not" : "occurs more than once",
                  Utf8.quoteExcerpt(line, 0, line.length),
                  nameCount == 1
                      ? ", which does not hold the delimiter; pass --delimiter, or --header-line if it is a title"
                      : header.isTentative()
                          ? "; if the header is another line, pass --header-line"
                          : ""));
    }
    if (fieldCount != nameCount) {
      throw createFieldCountError(
          fieldCount, nameCount, "; if that is intended, read fields by index");
    }
    if (header.isTentative()) {
      tally.addTentativeHeader(uri, header.getLineNumber(), true);
    }
    indexesByName.put(name, matches.getFirst());
    return matches.getFirst();
  }
}
