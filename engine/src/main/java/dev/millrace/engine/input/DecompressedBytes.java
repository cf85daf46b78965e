package dev.millrace.engine.input;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.millrace.engine.gzip.GzipStream;
import dev.millrace.storage.BulkInputStream;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StorageException;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;

/**
 * The content of all members or frames of a compressed file. Truncation, a wrong checksum and
 * trailing bytes are errors.
 */
final class DecompressedBytes extends BulkInputStream {
  private final InputFile file;
  private final InputStream decoder;

  DecompressedBytes(InputFile file, InputStream stored) throws IOException {
    this.file = file;
    try {
      decoder =
          switch (file.getCompression()) {
            case NONE -> stored;
            case GZIP -> new GzipStream(stored);
            case ZSTANDARD -> new ZstdInputStreamNoFinalizer(stored);
            case BZIP2 -> new BZip2CompressorInputStream(new BufferedInputStream(stored), true);
          };
    } catch (IOException | RuntimeException e) {
      throw translateException(file, e);
    }
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    try {
      return decoder.read(bytes, start, length);
    } catch (IOException | RuntimeException e) {
      throw translateException(file, e);
    }
  }

  @Override
  public void close() throws IOException {
    decoder.close();
  }

  /** Storage errors pass through the decoder; any other error is the data's. */
  private static StorageException translateException(InputFile file, Exception exception) {
    if (exception instanceof StorageException storageException) {
      return storageException;
    }
    String format = file.getCompression().name().toLowerCase(Locale.ROOT);
    return new InvalidInputException(
        file.path().toString(),
        exception instanceof EOFException
            ? "its " + format + " data is truncated"
            : "it is not complete, valid " + format + " data (" + exception.getMessage() + ")");
  }
}
