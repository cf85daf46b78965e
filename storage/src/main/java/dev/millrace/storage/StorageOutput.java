package dev.millrace.storage;

import java.io.OutputStream;

/**
 * An unbuffered stream to a new file, for one thread. {@link #close()} without {@link #finish()}
 * abandons the file with unspecified content, and does not delete it.
 */
public abstract class StorageOutput extends OutputStream {
  /** Syncs and closes the file. Its name and content survive power loss once this returns. */
  public abstract void finish() throws StorageException;

  @Override
  public abstract void write(byte[] bytes, int offset, int length) throws StorageException;

  @Override
  public final void write(byte[] bytes) throws StorageException {
    write(bytes, 0, bytes.length);
  }

  @Override
  public final void write(int value) throws StorageException {
    write(new byte[] {(byte) value});
  }

  @Override
  public abstract void close();
}
