package dev.millrace.storage.hdfs;

import dev.millrace.storage.BulkInputStream;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.io.InputStream;

/** Reads an HDFS file and classifies its failures. */
final class HdfsInput extends BulkInputStream {
  private final StoragePath path;
  private final InputStream stream;

  HdfsInput(StoragePath path, InputStream stream) {
    this.path = path;
    this.stream = stream;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws StorageException {
    return HdfsErrors.callHadoop(path, () -> stream.read(bytes, offset, length));
  }

  @Override
  public void close() throws StorageException {
    try {
      stream.close();
    } catch (IOException e) {
      throw HdfsErrors.translateException(path, e);
    }
  }
}
