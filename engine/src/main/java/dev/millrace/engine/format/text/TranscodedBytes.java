package dev.millrace.engine.format.text;

import dev.millrace.storage.BulkInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.apache.commons.io.input.ReaderInputStream;

/** Text in another charset, as UTF-8. A byte sequence that the charset lacks is an error. */
final class TranscodedBytes extends BulkInputStream {
  private final String path;
  private final Charset charset;
  private final InputStream utf8;

  TranscodedBytes(String path, Charset charset, InputStream source) throws IOException {
    this.path = path;
    this.charset = charset;
    utf8 =
        ReaderInputStream.builder()
            .setReader(new InputStreamReader(source, charset.newDecoder()))
            .setCharsetEncoder(StandardCharsets.UTF_8.newEncoder())
            .get();
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    try {
      return utf8.read(bytes, start, length);
    } catch (CharacterCodingException _) {
      throw new InvalidInputException(
          path, "it holds bytes that are not valid " + charset + "; check --encoding");
    }
  }

  @Override
  public void close() throws IOException {
    utf8.close();
  }
}
