package dev.millrace.engine.line;

import dev.millrace.engine.program.InputChunk;
import org.jspecify.annotations.Nullable;

/**
 * What the lines of one input file share within a split: its path, its header and how it is read.
 */
final class FileState {

  final String uri;
  final String path;

  /**
   * The dialect that the job last used in this block, by which the next one is indexed. Only a
   * hint.
   */
  int requestedDialect;

  /** Whether the file is known to be read as CSV, so that every line must have balanced quotes. */
  boolean isCsv;

  private final byte @Nullable [] header;
  private @Nullable Header parsedHeader;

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

  /** Returns the index of a named field in a line of {@code fieldCount} fields. */
  int getColumnIndex(int dialect, String name, int fieldCount) {
    Header current = parsedHeader;
    if (current == null || current.dialect != dialect) {
      if (header == null) {
        throw new IllegalArgumentException(
            "reading field \"" + name + "\" by name needs the --header option");
      }
      current = new Header(header, dialect);
      parsedHeader = current;
    }
    return current.getColumnIndex(name, fieldCount);
  }
}
