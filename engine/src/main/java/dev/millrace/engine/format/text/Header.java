package dev.millrace.engine.format.text;

import dev.millrace.api.internal.Utf8;
import dev.millrace.engine.program.TextLayout;
import dev.millrace.engine.table.ColumnNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The column names of a file, as one dialect splits its header line. */
final class Header {
  private static final int AMBIGUOUS = -1;
  private static final int ABSENT = -2;

  /** Bounds the cache of a job that looks up names which it finds in its data. */
  private static final int MAX_CACHED_NAME_COUNT = 10_000;

  final int dialect;
  private final byte[] line;
  private final int columnCount;
  private final List<String> names;

  /** Its keys are the job's own strings, which later lookups match by identity. */
  private final Map<String, Integer> indexesByRequestedName = new HashMap<>();

  Header(byte[] line, int dialect, TextLayout layout) {
    Utf8.checkValid(line, 0, line.length);
    char delimiter = Dialect.getDelimiter(dialect);
    names =
        new SampleRow(
                line,
                delimiter,
                Dialect.isCsv(dialect) ? layout.createCsvParser(delimiter) : null,
                0)
            .values;
    this.dialect = dialect;
    this.line = line;
    this.columnCount = names.size();
  }

  /** Refuses a line with another number of fields, in which any of them may have shifted. */
  int getColumnIndex(String name, int fieldCount) {
    Integer index = indexesByRequestedName.get(name);
    return index != null && index >= 0 && fieldCount == columnCount
        ? index
        : findColumnIndex(name, fieldCount);
  }

  private int findColumnIndex(String name, int fieldCount) {
    Integer cached = indexesByRequestedName.get(name);
    int index = cached != null ? cached : findOnlyIndex(names, name);
    if (cached == null && index == ABSENT) {
      index =
          findOnlyIndex(
              names.stream().map(ColumnNames::normalizeName).toList(),
              ColumnNames.normalizeName(name));
    }
    if (indexesByRequestedName.size() < MAX_CACHED_NAME_COUNT) {
      indexesByRequestedName.put(name, index);
    }
    if (index < 0 || fieldCount != columnCount) {
      throw new IllegalArgumentException(describeError(name, index, fieldCount));
    }
    return index;
  }

  private static int findOnlyIndex(List<String> names, String name) {
    int index = names.indexOf(name);
    return index < 0 ? ABSENT : index == names.lastIndexOf(name) ? index : AMBIGUOUS;
  }

  private String describeError(String name, int index, int fieldCount) {
    String excerpt = Utf8.quoteExcerpt(line, 0, line.length);
    return switch (index) {
      case ABSENT ->
          "column \"%s\" is not in the header %s%s"
              .formatted(
                  name, excerpt, columnCount == 1 ? ", which does not hold the delimiter" : "");
      case AMBIGUOUS -> "column \"" + name + "\" occurs more than once in the header " + excerpt;
      default ->
          "the line's field count is %d but the header's is %d; if that is intended, read fields by index"
              .formatted(fieldCount, columnCount);
    };
  }
}
