package dev.millrace.engine.gzip;

import dev.millrace.storage.BulkInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32;
import java.util.zip.ZipException;

/**
 * The content of a gzip file (RFC 1952). Every byte of the source must belong to a complete member
 * with a matching checksum and length. The JDK's stream instead ends silently at a damaged header.
 */
public final class GzipStream extends BulkInputStream {
  private static final int MAGIC_AND_METHOD = 0x088b1f;
  private static final int HAS_HEADER_CHECKSUM = 0x02;
  private static final int HAS_EXTRA_FIELD = 0x04;
  private static final int HAS_NAME = 0x08;
  private static final int HAS_COMMENT = 0x10;
  private static final int RESERVED_FLAGS = 0xe0;

  private final InputStream source;
  private final BitInput input;
  private final DeflateDecoder decoder;
  private final CRC32 checksum = new CRC32();
  private int memberBytes; // Modulo 2^32, as in the trailer.
  private boolean inMember;

  public GzipStream(InputStream source) {
    this.source = source;
    input = new BitInput(source);
    decoder = new DeflateDecoder(input);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    while (inMember || input.hasMoreBits()) {
      if (!inMember) {
        startMember();
      }
      int count = decoder.readBytes(bytes, offset, length);
      if (count >= 0) {
        checksum.update(bytes, offset, count);
        memberBytes += count;
        return count;
      }
      finishMember();
    }
    return -1;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private void startMember() throws IOException {
    int header = input.readBits(32);
    int flags = header >>> 24;
    if ((header & 0xffffff) != MAGIC_AND_METHOD || (flags & RESERVED_FLAGS) != 0) {
      throw new ZipException("bytes that are not a gzip member");
    }
    skipBytes(6); // The time, the compression level and the operating system.
    if ((flags & HAS_EXTRA_FIELD) != 0) {
      skipBytes(input.readBits(16));
    }
    for (int stringCount = Integer.bitCount(flags & (HAS_NAME | HAS_COMMENT)); stringCount > 0; ) {
      stringCount -= input.readBits(8) == 0 ? 1 : 0;
    }
    skipBytes((flags & HAS_HEADER_CHECKSUM) != 0 ? 2 : 0);
    decoder.startStream();
    checksum.reset();
    memberBytes = 0;
    inMember = true;
  }

  private void finishMember() throws IOException {
    input.alignToByte();
    if (input.readBits(32) != (int) checksum.getValue() || input.readBits(32) != memberBytes) {
      throw new ZipException("wrong checksum or length");
    }
    inMember = false;
  }

  private void skipBytes(int byteCount) throws IOException {
    for (int index = 0; index < byteCount; index++) {
      input.readBits(8);
    }
  }
}
