package dev.millrace.engine.format.text;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.millrace.engine.gzip.GzipStream;
import dev.millrace.engine.gzip.ZlibStream;
import dev.millrace.storage.BulkInputStream;
import dev.millrace.storage.Compression;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import net.jpountz.lz4.LZ4FrameInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.snappy.FramedSnappyCompressorInputStream;

/**
 * The content of all members or frames of a compressed file. Truncation, a wrong checksum and
 * trailing bytes are errors.
 */
final class DecompressedBytes extends BulkInputStream {
  /** The length of the prefix that {@link #detectCompression} needs. */
  static final int MAGIC_BYTES = 10;

  private static final Pattern SNAPPY_FRAME = compileMagic("\\xff\\x06\\x00\\x00sNaPpY");
  private static final Pattern LZ4_FRAME = compileMagic("\\x04\\x22\\x4d\\x18");
  private static final Map<Compression, Pattern> MAGIC_NUMBERS =
      Map.of(
          Compression.GZIP, compileMagic("\\x1f\\x8b"),
          Compression.ZSTANDARD, compileMagic("\\x28\\xb5\\x2f\\xfd"),
          Compression.BZIP2, compileMagic("BZh[1-9](1AY&SY|\\x17rE8P)"),
          Compression.SNAPPY, SNAPPY_FRAME,
          Compression.LZ4, LZ4_FRAME);

  private final StoragePath path;
  private final Compression compression;
  private final InputStream decoder;

  DecompressedBytes(StoragePath path, Compression compression, InputStream stored)
      throws IOException {
    this.path = path;
    this.compression = compression;
    try {
      decoder =
          switch (compression) {
            case NONE -> stored;
            case GZIP -> new GzipStream(stored);
            case ZSTANDARD -> new ZstdInputStreamNoFinalizer(stored);
            case BZIP2 -> new BZip2CompressorInputStream(new BufferedInputStream(stored), true);
            case DEFLATE -> new ZlibStream(stored);
            case SNAPPY -> openSnappy(new BufferedInputStream(stored));
            case LZ4 -> openLz4(new BufferedInputStream(stored));
          };
    } catch (IOException | RuntimeException e) {
      throw translateException(e);
    }
  }

  /** Returns the compression whose magic number starts {@code prefix}. */
  static Compression detectCompression(byte[] prefix) {
    return MAGIC_NUMBERS.entrySet().stream()
        .filter(entry -> startsWith(prefix, entry.getValue()))
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(Compression.NONE);
  }

  /** Returns the first bytes of {@code stream} without consuming them. */
  static byte[] peekPrefix(BufferedInputStream stream) throws IOException {
    stream.mark(MAGIC_BYTES);
    byte[] prefix = stream.readNBytes(MAGIC_BYTES);
    stream.reset();
    return prefix;
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    try {
      return decoder.read(bytes, start, length);
    } catch (IOException | RuntimeException e) {
      throw translateException(e);
    }
  }

  @Override
  public void close() throws IOException {
    decoder.close();
  }

  private static InputStream openSnappy(BufferedInputStream stored) throws IOException {
    return startsWith(peekPrefix(stored), SNAPPY_FRAME)
        ? new FramedSnappyCompressorInputStream(stored)
        : HadoopBlockStream.ofSnappy(stored);
  }

  private static InputStream openLz4(BufferedInputStream stored) throws IOException {
    return startsWith(peekPrefix(stored), LZ4_FRAME)
        ? new LZ4FrameInputStream(stored)
        : HadoopBlockStream.ofLz4(stored);
  }

  private static Pattern compileMagic(String regex) {
    return Pattern.compile(regex, Pattern.DOTALL);
  }

  private static boolean startsWith(byte[] prefix, Pattern magicNumber) {
    return magicNumber.matcher(new String(prefix, StandardCharsets.ISO_8859_1)).lookingAt();
  }

  /** Storage errors pass through the decoder; any other error is the data's. */
  private StorageException translateException(Exception exception) {
    if (exception instanceof StorageException storageException) {
      return storageException;
    }
    String format = compression.name().toLowerCase(Locale.ROOT);
    return new InvalidInputException(
        path.toString(),
        exception instanceof EOFException
            ? "its " + format + " data is truncated"
            : "it is not complete, valid " + format + " data (" + exception.getMessage() + ")");
  }
}
