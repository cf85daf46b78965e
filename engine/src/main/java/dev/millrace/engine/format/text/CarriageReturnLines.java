package dev.millrace.engine.format.text;

import dev.millrace.storage.BulkInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Replaces each CR by an LF, which changes no offset. */
final class CarriageReturnLines extends BulkInputStream {
  private final InputStream source;

  CarriageReturnLines(InputStream source) {
    this.source = source;
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    int count = source.read(bytes, start, length);
    for (int index = start; index < start + count; index++) {
      if (bytes[index] == '\r') {
        bytes[index] = '\n';
      }
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
