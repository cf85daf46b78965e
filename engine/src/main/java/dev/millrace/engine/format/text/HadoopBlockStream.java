package dev.millrace.engine.format.text;

import dev.millrace.storage.BulkInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Factory;
import org.xerial.snappy.Snappy;

/**
 * The content of a file that Hadoop's Snappy or LZ4 codec wrote. Each block is its uncompressed
 * length and then compressed chunks, each after its own length. The format has no checksum.
 */
final class HadoopBlockStream extends BulkInputStream {
  /** Hadoop's chunks have 256 KiB unless a site configures a larger buffer. */
  private static final int MAX_CHUNK_BYTES = 64 << 20;

  /** LZ4 and Snappy expand a byte to at most this many. */
  private static final int MAX_EXPANSION_RATIO = 255;

  private interface ChunkDecoder {
    /** Decodes all of {@code chunk} into at most {@code maxLength} bytes; returns their number. */
    int decodeChunk(byte[] chunk, byte[] target, int maxLength) throws IOException;
  }

  private final InputStream source;
  private final ChunkDecoder decoder;
  private byte[] content = {};
  private int position;
  private int limit;
  private int remainingBlockBytes;

  private HadoopBlockStream(InputStream source, ChunkDecoder decoder) {
    this.source = source;
    this.decoder = decoder;
  }

  static HadoopBlockStream ofSnappy(InputStream source) {
    return new HadoopBlockStream(
        source,
        (chunk, target, maxLength) -> {
          // The native decoder does not check the bounds of its target.
          if (Integer.compareUnsigned(Snappy.uncompressedLength(chunk), maxLength) > 0) {
            throw new IOException("a chunk is longer than its block");
          }
          return Snappy.uncompress(chunk, 0, chunk.length, target, 0);
        });
  }

  static HadoopBlockStream ofLz4(InputStream source) {
    var decompressor = LZ4Factory.fastestInstance().safeDecompressor();
    return new HadoopBlockStream(
        source,
        (chunk, target, maxLength) ->
            decompressor.decompress(chunk, 0, chunk.length, target, 0, maxLength));
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    while (position == limit) {
      if (remainingBlockBytes > 0) {
        readChunk();
        continue;
      }
      byte[] blockLength = source.readNBytes(Integer.BYTES);
      if (blockLength.length == 0) {
        return -1;
      }
      remainingBlockBytes = parseLength(blockLength, Integer.MAX_VALUE);
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(content, position, bytes, start, count);
    position += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private void readChunk() throws IOException {
    int chunkBytes = parseLength(source.readNBytes(Integer.BYTES), MAX_CHUNK_BYTES);
    var chunk = new byte[chunkBytes];
    if (source.readNBytes(chunk, 0, chunkBytes) < chunkBytes) {
      throw new EOFException();
    }
    int maxLength =
        Math.clamp(
            (long) MAX_EXPANSION_RATIO * chunkBytes,
            0,
            Math.min(remainingBlockBytes, MAX_CHUNK_BYTES));
    if (content.length < maxLength) {
      content = new byte[maxLength];
    }
    position = 0;
    limit = decoder.decodeChunk(chunk, content, maxLength);
    remainingBlockBytes -= limit;
  }

  private static int parseLength(byte[] bytes, int maxLength) throws IOException {
    if (bytes.length < Integer.BYTES) {
      throw new EOFException();
    }
    int length = ByteBuffer.wrap(bytes).getInt();
    if (length < 0 || length > maxLength) {
      throw new IOException("a block or chunk has the invalid length " + length);
    }
    return length;
  }
}
