package dev.millrace.shuffle.segment;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A {@link ShuffleFile} on a local disk. Thread-safe, but interrupting a thread that uses it closes
 * it, as with any {@link FileChannel}.
 */
public final class LocalShuffleFile extends ShuffleFile implements Closeable {
  /** Another read from the page cache is cheap, and a server opens the file for each request. */
  private static final int PREFIX_BYTES = 512;

  private final FileChannel channel;

  private LocalShuffleFile(Path path, FileChannel channel) throws IOException {
    super(
        path.toString(),
        (offset, _) -> new PositionalStream(channel, offset),
        channel.size(),
        PREFIX_BYTES);
    this.channel = channel;
  }

  /** Opens {@code path}, which holds one descriptor until {@link #close}. */
  public static LocalShuffleFile open(Path path) throws IOException {
    FileChannel channel = FileChannel.open(path);
    try {
      return new LocalShuffleFile(path, channel);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Returns the channel, for positional reads and {@code transferTo}. */
  public FileChannel getChannel() {
    return channel;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Neither moves nor closes its channel. */
  private static final class PositionalStream extends InputStream {
    private final FileChannel channel;
    private long position;

    PositionalStream(FileChannel channel, long position) {
      this.channel = channel;
      this.position = position;
    }

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int count = channel.read(ByteBuffer.wrap(bytes, offset, length), position);
      position += Math.max(0, count);
      return count;
    }
  }
}
