package dev.millrace.engine.line;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.Utf8;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The column names of a file, as one dialect splits its header line. Immutable. */
final class Header {
  private static final int AMBIGUOUS = -1;

  final int dialect;
  private final byte[] line;
  private final int columnCount;
  private final Map<String, Integer> columnIndexes = new HashMap<>();

  Header(byte[] line, int dialect) {
    Utf8.checkValid(line, 0, line.length);
    Text text = TextAccess.wrapBytes(line, 0, line.length);
    char delimiter = Dialect.getDelimiter(dialect);
    List<Text> names = Dialect.isCsv(dialect) ? text.splitCsv(delimiter) : text.split(delimiter);
    for (int index = 0; index < names.size(); index++) {
      // An interned name matches the job's string literal by identity.
      columnIndexes.merge(names.get(index).trim().toString().intern(), index, (_, _) -> AMBIGUOUS);
    }
    this.dialect = dialect;
    this.line = line;
    this.columnCount = names.size();
  }

  /** Refuses a line with another number of fields, in which any of them may have shifted. */
  int getColumnIndex(String name, int fieldCount) {
    Integer index = columnIndexes.get(name);
    if (index == null || index == AMBIGUOUS || fieldCount != columnCount) {
      throw new IllegalArgumentException(describeError(name, fieldCount));
    }
    return index;
  }

  private String describeError(String name, int fieldCount) {
    Integer index = columnIndexes.get(name);
    String excerpt = Utf8.quoteExcerpt(line, 0, line.length);
    if (index == null) {
      String advice =
          "; getField(name) splits at tabs, getCsvField(name) at commas and getCsvField(';', name) at semicolons";
      return "column \""
          + name
          + "\" is not in the header "
          + excerpt
          + (columnCount == 1 ? advice : "");
    }
    return index == AMBIGUOUS
        ? "column \"" + name + "\" occurs more than once in the header " + excerpt
        : "the line's field count is "
            + fieldCount
            + " but the header's is "
            + columnCount
            + "; if that is intended, read fields by index";
  }
}
