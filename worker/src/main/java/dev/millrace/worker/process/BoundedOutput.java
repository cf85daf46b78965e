package dev.millrace.worker.process;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;

/** Keeps the start and the end of what is written to it, and omits the middle. Thread-safe. */
public final class BoundedOutput extends OutputStream {
  private final ByteArrayOutputStream head = new ByteArrayOutputStream();
  private final byte[] tailRing;
  private long writtenBytes;

  /** Creates a stream that keeps {@code partBytes} of the start and as many of the end. */
  public BoundedOutput(int partBytes) {
    tailRing = new byte[partBytes];
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    while (length > 0) {
      int position = (int) (writtenBytes % tailRing.length);
      int count = Math.min(length, tailRing.length - position);
      if (writtenBytes < tailRing.length) {
        head.write(bytes, offset, count);
      } else {
        System.arraycopy(bytes, offset, tailRing, position, count);
      }
      writtenBytes += count;
      offset += count;
      length -= count;
    }
  }

  /** Returns the part of the start that no earlier call returned. */
  public synchronized ByteString takeHead() {
    ByteString text = ByteString.copyFrom(head.toByteArray());
    head.reset();
    return text;
  }

  /** Returns everything that has not been taken, and starts again as an empty stream. */
  public synchronized ByteString takeAll() {
    ByteString text = takeHead();
    long tailBytes = Math.max(0, writtenBytes - tailRing.length);
    writtenBytes = 0;
    if (tailBytes <= tailRing.length) {
      return text.concat(ByteString.copyFrom(tailRing, 0, (int) tailBytes));
    }
    int start = (int) (tailBytes % tailRing.length);
    return text.concat(
            ByteString.copyFromUtf8("\n[" + (tailBytes - tailRing.length) + " bytes omitted]\n"))
        .concat(ByteString.copyFrom(tailRing, start, tailRing.length - start))
        .concat(ByteString.copyFrom(tailRing, 0, start));
  }
}
