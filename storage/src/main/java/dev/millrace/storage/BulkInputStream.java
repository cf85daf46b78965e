package dev.millrace.storage;

import java.io.IOException;
import java.io.InputStream;

/** A stream whose subclasses implement only the read of an array range. */
public abstract class BulkInputStream extends InputStream {
  @Override
  public abstract int read(byte[] bytes, int offset, int length) throws IOException;

  @Override
  public final int read() throws IOException {
    byte[] value = readNBytes(1);
    return value.length == 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }
}
