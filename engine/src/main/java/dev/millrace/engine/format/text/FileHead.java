package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Bytes;
import dev.millrace.engine.program.InputOption;
import dev.millrace.engine.program.Syntax;
import dev.millrace.engine.program.TextLayout;
import dev.millrace.engine.program.TextLayout.Quoting;
import dev.millrace.storage.Compression;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.Set;

/** Reads the start of a file, which shows its compression, its line terminator and its layout. */
final class FileHead {
  private static final int SAMPLE_BYTES = 16 << 10;
  private static final int MAX_SAMPLE_BYTES = 4 << 20;

  private final StoragePath path;
  private final Compression compression;
  private final boolean isTranscoded;
  private InputStream content;
  private TextLayout layout;
  private boolean hasCarriageReturnLines;

  /**
   * @param stored the file's bytes from offset 0
   */
  FileHead(InputFile file, InputStream stored, TextOptions options) throws IOException {
    path = file.path();
    layout = options.getLineLayout();
    content = stored;
    compression =
        file.getCompression() != Compression.NONE
            ? file.getCompression()
            : DecompressedBytes.detectCompression(peekBytes(DecompressedBytes.MAGIC_BYTES));
    if (compression != Compression.NONE) {
      content = new DecompressedBytes(file.path(), compression, content);
    }
    isTranscoded = !options.settings().getEncoding().equals(UTF_8);
    try {
      if (isTranscoded) {
        content = new TranscodedBytes(path.toString(), options.settings().getEncoding(), content);
      }
      byte[] prefix = peekBytes(TextFormatCheck.SAMPLE_BYTES);
      TextFormatCheck.checkPrefix(path.toString(), prefix, prefix.length);
      if (options.needsFirstLines()) {
        detectLayout(options);
      }
    } catch (IOException e) {
      content.close();
      throw e;
    }
  }

  /**
   * Returns whether offsets in the content differ from stored ones, so that one range reads all.
   */
  boolean isReadWhole() {
    return compression != Compression.NONE || isTranscoded;
  }

  Compression getCompression() {
    return compression;
  }

  TextLayout getLayout() {
    return layout;
  }

  /** Returns the file's UTF-8 content from offset 0. Closing it closes the stored bytes. */
  InputStream getContent() {
    return content;
  }

  /** Returns {@code stream}, some of the file's content, with an LF at the end of each line. */
  InputStream convertTerminators(InputStream stream) {
    return hasCarriageReturnLines ? new CarriageReturnLines(stream) : stream;
  }

  private void detectLayout(TextOptions options) throws IOException {
    for (int length = SAMPLE_BYTES; length <= MAX_SAMPLE_BYTES; length *= 4) {
      byte[] prefix = peekBytes(length);
      int lineFeed = Bytes.findByte(prefix, 0, prefix.length, (byte) '\n');
      if (options.hasHeader()
          && !hasCarriageReturnLines
          && endsWithCarriageReturn(prefix, lineFeed)) {
        hasCarriageReturnLines = true;
        content = convertTerminators(content);
        prefix = peekBytes(length);
      } else if (lineFeed < prefix.length) {
        TextFormatCheck.checkLineTerminator(path.toString(), prefix, lineFeed, false);
      }
      boolean isWholeFile = prefix.length < length;
      byte[] sample = Arrays.copyOf(prefix, prefix.length + 1);
      sample[prefix.length] = (byte) (isWholeFile ? '\n' : 0);
      int limit = Bytes.findAfterLastByte(sample, 0, sample.length, (byte) '\n');
      var rows = new FirstRows(sample, limit, isWholeFile || length == MAX_SAMPLE_BYTES);
      TextLayout detected = LayoutDetector.detectLayout(path, rows, options);
      if (detected != null || isWholeFile) {
        layout = detected == null ? layout : detected;
        return;
      }
    }
    if (options.hasHeader() && options.syntax() != Syntax.JSON) {
      throw new InvalidInputException(
          path.toString(), "no header ends in its first " + MAX_SAMPLE_BYTES + " bytes");
    }
    if (options.declaresCsv()) {
      char delimiter = options.findValue(InputOption.DELIMITER).orElse(",").charAt(0);
      Quoting quoting = options.findQuoting().orElse(Quoting.DOUBLE);
      layout = new TextLayout(Syntax.CSV, delimiter, delimiter, quoting, null, Set.of());
    } else if (options.syntax() == Syntax.JSON) {
      layout = TextLayout.forJson(Set.of());
    }
  }

  /**
   * Returns whether a CR outside quotes, and without an LF or a CR after it, ends the first line.
   */
  private static boolean endsWithCarriageReturn(byte[] bytes, int lineFeed) {
    int index = Bytes.findByte(bytes, 0, lineFeed, (byte) '\r');
    int next = index;
    while (next < lineFeed && bytes[next] == '\r') {
      next++;
    }
    return next < lineFeed && Bytes.countByte(bytes, 0, index, (byte) '"') % 2 == 0;
  }

  /** Returns up to {@code length} bytes of the content without consuming them. */
  private byte[] peekBytes(int length) throws IOException {
    byte[] prefix = content.readNBytes(length);
    content = prependBytes(prefix, content);
    return prefix;
  }

  static InputStream prependBytes(byte[] prefix, InputStream stream) throws IOException {
    var restored = new PushbackInputStream(stream, Math.max(1, prefix.length));
    restored.unread(prefix);
    return restored;
  }
}
