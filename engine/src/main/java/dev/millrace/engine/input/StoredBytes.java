package dev.millrace.engine.input;

import dev.millrace.storage.BulkInputStream;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageUnavailableException;
import java.io.IOException;
import java.io.InputStream;

/** The stored bytes of an input file. The stream ends at the pinned length and never earlier. */
final class StoredBytes extends BulkInputStream {
  private final InputFile file;
  private final InputStream stream;
  private long offset;

  StoredBytes(Storage storage, InputFile file, long offset) throws IOException {
    this.file = file;
    this.offset = offset;
    stream = storage.openUnchangedFile(file, offset);
  }

  /** Returns the file offset of the next byte. */
  long getOffset() {
    return offset;
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (offset >= file.length()) {
      return -1;
    }
    int count = stream.read(bytes, start, (int) Math.min(length, file.length() - offset));
    if (count < 0) {
      throw new StorageUnavailableException(
          "%s ended after %d of %d bytes".formatted(file.path(), offset, file.length()), null);
    }
    offset += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }
}
