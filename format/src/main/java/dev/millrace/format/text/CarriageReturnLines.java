package dev.millrace.format.text;

import dev.millrace.api.internal.CsvParser;
import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.TextLayout;
import dev.millrace.storage.BulkInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Replaces each CR by an LF, which changes no offset, and later restores those inside records. */
final class CarriageReturnLines extends BulkInputStream {
  private final InputStream source;

  /** The offsets of the file's own LFs after the latest restored chunk. */
  private final NavigableSet<Long> lineFeedOffsets = new TreeSet<>();

  private long offset;

  /**
   * @param offset the file offset of the next byte of {@code source}
   */
  CarriageReturnLines(InputStream source, long offset) {
    this.source = source;
    this.offset = offset;
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    int count = source.read(bytes, start, length);
    for (int index = start; index < start + count; index++, offset++) {
      if (bytes[index] == '\n') {
        lineFeedOffsets.add(offset);
      } else if (bytes[index] == '\r') {
        bytes[index] = '\n';
      }
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  /** Puts back the CRs inside the quoted fields of the next chunk of this stream. */
  void restoreQuotedFields(InputChunk chunk) {
    TextLayout layout = chunk.layout();
    byte[] bytes = chunk.bytes();
    CsvParser parser = layout.createCsvParser(layout.delimiter());
    for (int start = chunk.start(); layout.joinsLines() && start < chunk.end(); ) {
      start = InputChunk.skipNonText(bytes, start);
      int end = parser.findRecordEnd(bytes, start, chunk.end(), true);
      for (int index = start; index < end; index++) {
        if (bytes[index] == '\n' && !lineFeedOffsets.contains(chunk.getOffset(index))) {
          bytes[index] = '\r';
        }
      }
      start = end + 1;
    }
    lineFeedOffsets.headSet(chunk.getOffset(chunk.end())).clear();
  }
}
