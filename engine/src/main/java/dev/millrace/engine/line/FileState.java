package dev.millrace.engine.line;

import dev.millrace.engine.program.InputChunk;
import dev.millrace.storage.StoragePath;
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

  final CsvRecordCheck csvCheck;

  private final byte @Nullable [] header;
  private @Nullable Header parsedHeader;

  FileState(InputChunk firstChunk, int requestedDialect, String csvDelimiters) {
    this.uri = firstChunk.path();
    this.path = StoragePath.parse(uri).path();
    this.header = firstChunk.header();
    this.requestedDialect = requestedDialect;
    this.csvCheck = new CsvRecordCheck(path, header, csvDelimiters);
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
