package dev.millrace.engine.line;

import dev.millrace.engine.program.InputChunk;
import java.util.Locale;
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

  /** Whether the job contains a call of a CSV method, so that {@link #isCsv} may become true. */
  final boolean mayBeCsv;

  /** The delimiters of those calls. */
  final String csvDelimiters;

  /** The offset of the first line with an unbalanced quote that the split has passed, or -1. */
  long unbalancedLineOffset = -1;

  private final byte @Nullable [] header;
  private @Nullable Header parsedHeader;

  FileState(InputChunk firstChunk, int requestedDialect, String csvDelimiters) {
    this.uri = firstChunk.path();
    this.path = removeScheme(uri);
    this.header = firstChunk.header();
    this.requestedDialect = requestedDialect;
    this.mayBeCsv = !csvDelimiters.isEmpty();
    this.csvDelimiters = csvDelimiters;
    this.isCsv = mayBeCsv && hasCsvExtension(path);
  }

  private static boolean hasCsvExtension(String path) {
    String name = path.substring(path.lastIndexOf('/') + 1).toLowerCase(Locale.ROOT);
    return name.endsWith(".csv") || name.contains(".csv.");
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
