package dev.millrace.engine.line;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.Utf8;
import dev.millrace.engine.program.InputChunk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the lines of one input file share within a split: its path, its header and how it is read.
 */
final class FileState {
  private static final int AMBIGUOUS = -1;

  private record HeaderIndex(int dialect, Map<String, Integer> columnIndexes) {}

  final String uri;
  final String path;

  /** The dialect that the job last asked for, which the next block is indexed by. Only a hint. */
  int requestedDialect;

  /** Whether the job has read a line as CSV, after which every line must have balanced quotes. */
  boolean isCsv;

  private final byte @Nullable [] header;
  private HeaderIndex headerIndex = new HeaderIndex(Dialect.NONE, Map.of());

  FileState(InputChunk firstChunk, int requestedDialect) {
    this.uri = firstChunk.path();
    this.path = removeScheme(uri);
    this.header = firstChunk.header();
    this.requestedDialect = requestedDialect;
  }

  private static String removeScheme(String uri) {
    int firstSlash = Math.max(0, uri.indexOf('/'));
    boolean hasAuthority = uri.startsWith("//", firstSlash);
    return uri.substring(hasAuthority ? uri.indexOf('/', firstSlash + 2) : firstSlash);
  }

  int getColumnIndex(int dialect, String name) {
    HeaderIndex current = headerIndex;
    if (current.dialect() != dialect) {
      current = parseHeader(dialect, name);
      headerIndex = current;
    }
    Integer index = current.columnIndexes().get(name);
    if (index == null || index == AMBIGUOUS) {
      byte[] bytes = getHeader(name);
      throw new IllegalArgumentException(
          "column \""
              + name
              + (index == null ? "\" is not in" : "\" occurs more than once in")
              + " the header "
              + Utf8.quoteExcerpt(bytes, 0, bytes.length));
    }
    return index;
  }

  private HeaderIndex parseHeader(int dialect, String requestedName) {
    byte[] bytes = getHeader(requestedName);
    Utf8.checkValid(bytes, 0, bytes.length);
    Text text = TextAccess.wrapBytes(bytes, 0, bytes.length);
    char delimiter = Dialect.getDelimiter(dialect);
    List<Text> names = Dialect.isCsv(dialect) ? text.splitCsv(delimiter) : text.split(delimiter);
    Map<String, Integer> columnIndexes = new HashMap<>();
    for (int index = 0; index < names.size(); index++) {
      // An interned name matches the job's string literal by identity.
      columnIndexes.merge(names.get(index).toString().intern(), index, (_, _) -> AMBIGUOUS);
    }
    return new HeaderIndex(dialect, columnIndexes);
  }

  private byte[] getHeader(String requestedName) {
    if (header == null) {
      throw new IllegalArgumentException(
          "reading field \"" + requestedName + "\" by name needs the --header option");
    }
    return header;
  }
}
