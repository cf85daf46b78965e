package dev.millrace.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Bytes;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses a file whose first bytes show that reading it as lines would give a wrong result. */
final class TextFormatCheck {
  /** The length of the prefix that is examined, whatever the split size. */
  static final int SAMPLE_BYTES = 2048;

  private static final String BINARY_DATA = "it is binary data, not lines of text";
  private static final String EXPORT = "; export it as TSV, CSV or JSON lines";
  private static final String DECLARE = ", which has no lines; name its columns in an input record";
  private static final String RECOMPRESS =
      "; the supported compressions are gzip, zstd, bzip2, snappy, lz4 and deflate";

  /** Printable magic numbers count only with binary data after them: "ORCL" may start a text. */
  private static final List<Signature> SIGNATURES =
      List.of(
          new Signature(
              "\\x1f\\x8b|\\x28\\xb5\\x2f\\xfd", "it is compressed twice; decompress it once"),
          new Signature("PAR1[\\x00-\\x08\\x15]", "it is a Parquet file" + DECLARE),
          new Signature("ORC.{0,64}[\\x00\\x08]", "it is an ORC file" + DECLARE),
          new Signature("Obj\\x01.{0,512}avro\\.", "it is an Avro file" + DECLARE),
          new Signature("SEQ[\\x04-\\x06]", "it is a Hadoop SequenceFile" + EXPORT),
          new Signature("ARROW1\\x00", "it is an Arrow file" + EXPORT),
          new Signature("SQLite format 3\\x00", "it is an SQLite database" + EXPORT),
          new Signature("\\xd0\\xcf\\x11\\xe0", "it is an Excel workbook" + EXPORT),
          new Signature("PK\\x03\\x04", "it is a ZIP archive or an Excel workbook" + EXPORT),
          new Signature(".{257}ustar {0,2}\\x00", "it is a tar archive; extract its files"),
          new Signature("\\xfd7zXZ\\x00", "it is compressed with xz" + RECOMPRESS));

  /** Patterns of NULs, which are text only if UTF-16 or UTF-32 is declared. */
  private static final List<Signature> NUL_SIGNATURES =
      List.of(
          new Signature(
              "(?!\\x00{4})\\x00[\\x00-\\x04]..\\x00[\\x00-\\x04](?!\\x00\\x00)",
              "it is binary data; if Hadoop compressed it, add the suffix .snappy or .lz4"),
          new Signature(
              "\\xff\\xfe|\\xfe\\xff|\\x00\\x00\\xfe\\xff|([^\\x00]\\x00){4}|(\\x00[^\\x00]){4}",
              "it is UTF-16 or UTF-32 text; name its charset, as in --encoding UTF-16LE or --encoding UTF-16"));

  private static final Pattern ZLIB_HEADER = Pattern.compile("x[\\x01\\x5e\\x9c\\xda]");

  private static final Pattern WIDE_CHARSET_NAME = Pattern.compile("UTF-(16|32)");

  /** Excludes Hive's delimiters, 0x01 to 0x03, and EBCDIC's tab. */
  private static final Pattern LOW_CONTROL = Pattern.compile("[\\x04\\x06-\\x08\\x0e-\\x14]");

  private record Signature(Pattern prefix, String problem) {
    Signature(String prefixRegex, String problem) {
      this(Pattern.compile(prefixRegex, Pattern.DOTALL), problem);
    }
  }

  private TextFormatCheck() {}

  /** Checks the start of the file after decompression. */
  static void checkPrefix(String path, byte[] bytes) throws InvalidInputException {
    String sample = new String(bytes, ISO_8859_1);
    checkSignatures(path, sample, SIGNATURES);
    checkSignatures(path, sample, NUL_SIGNATURES);
    if (ZLIB_HEADER.matcher(sample).lookingAt() && !isUtf8Prefix(bytes)) {
      throw new InvalidInputException(path, "it is binary zlib data; add the suffix .deflate");
    }
    if (sample.indexOf(0) >= 0 && !isUtf8Prefix(bytes)) {
      throw new InvalidInputException(path, BINARY_DATA);
    }
  }

  /**
   * Checks the start of the file before it is decoded from {@code charset}, which hides its type.
   */
  static void checkEncodedPrefix(String path, byte[] bytes, Charset charset)
      throws InvalidInputException {
    String sample = new String(bytes, ISO_8859_1);
    checkSignatures(path, sample, SIGNATURES);
    if (!WIDE_CHARSET_NAME.matcher(charset.name()).find()) {
      checkSignatures(path, sample, NUL_SIGNATURES);
      if (sample.indexOf(0) >= 0 && LOW_CONTROL.matcher(sample).find() && !isUtf8Prefix(bytes)) {
        throw new InvalidInputException(path, BINARY_DATA);
      }
      return;
    }
    String text = new String(bytes, charset);
    // In the other byte order, a byte order mark and an LF are these unassigned characters.
    if (text.startsWith("\uFFFE")
        || text.contains("\u0A00")
        || (sample.contains("\n") && sample.indexOf(0) < 0 && isUtf8Prefix(bytes))) {
      throw new InvalidInputException(
          path, "it has another charset or byte order than " + charset + "; check --encoding");
    }
  }

  private static void checkSignatures(String path, String sample, List<Signature> signatures)
      throws InvalidInputException {
    for (Signature signature : signatures) {
      if (signature.prefix().matcher(sample).lookingAt()) {
        throw new InvalidInputException(path, signature.problem());
      }
    }
  }

  /**
   * Checks the file's first line, {@code bytes[0, end)} without its LF. A CR inside a line is data,
   * unless this line shows that CR or CR CR LF is the file's line terminator.
   */
  static void checkLineTerminator(String path, byte[] bytes, int end, boolean onlyLine)
      throws InvalidInputException {
    if (end >= 2 && bytes[end - 1] == '\r' && bytes[end - 2] == '\r') {
      throw new InvalidInputException(
          path, "its lines end with more than one CR; remove them, for example with tr -d '\\r'");
    }
    if (onlyLine && Bytes.containsByte(bytes, 0, end - 1, (byte) '\r')) {
      throw new InvalidInputException(
          path, "its lines end with CR alone; convert them to LF, for example with tr '\\r' '\\n'");
    }
  }

  private static boolean isUtf8Prefix(byte[] bytes) {
    return !UTF_8
        .newDecoder()
        .decode(ByteBuffer.wrap(bytes), CharBuffer.allocate(bytes.length), false)
        .isError();
  }
}
