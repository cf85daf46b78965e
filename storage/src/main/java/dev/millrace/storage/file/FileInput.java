package dev.millrace.storage.file;

import dev.millrace.storage.BulkInputStream;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads a local file from an offset. */
final class FileInput extends BulkInputStream {
  private final StoragePath path;
  private final FileChannel channel;
  private long position;

  FileInput(StoragePath path, FileChannel channel, long position) {
    this.path = path;
    this.channel = channel;
    this.position = position;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws StorageException {
    try {
      int count =
          channel.read(
              ByteBuffer.wrap(bytes, offset, Math.min(length, FileStorage.MAX_TRANSFER_BYTES)),
              position);
      position += Math.max(count, 0);
      return count;
    } catch (IOException e) {
      throw FileErrors.translateException(path, e);
    }
  }

  @Override
  public void close() throws StorageException {
    try {
      channel.close();
    } catch (IOException e) {
      throw FileErrors.translateException(path, e);
    }
  }
}
