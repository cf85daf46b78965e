package dev.millrace.storage.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** An access key. {@code sessionToken} is empty unless the key is temporary. */
public record S3Credentials(String accessKeyId, String secretAccessKey, String sessionToken) {
  /** Hadoop's tokens start with {@code HDTS}. */
  private static final String LINE_PREFIX = "S3 ";

  public S3Credentials {
    if (!(accessKeyId + secretAccessKey + sessionToken).matches("\\p{Graph}*")) {
      throw new IllegalArgumentException("an S3 key has a character other than visible ASCII");
    }
  }

  /** Returns the key in a result of {@link #prependTo}, or empty for Hadoop's tokens alone. */
  public static Optional<S3Credentials> findInTokens(byte[] tokens) {
    String text = new String(tokens, ISO_8859_1);
    if (!text.startsWith(LINE_PREFIX)) {
      return Optional.empty();
    }
    String[] fields = text.substring(0, text.indexOf('\n')).split(" ", -1);
    return Optional.of(new S3Credentials(fields[1], fields[2], fields[3]));
  }

  /** Reverses {@link #prependTo}. */
  public byte[] removeFrom(byte[] tokens) {
    return Arrays.copyOfRange(tokens, prependTo(new byte[0]).length, tokens.length);
  }

  /** Returns this key and {@code hadoopTokens} as one value, which workers pass to a task. */
  public byte[] prependTo(byte[] hadoopTokens) {
    byte[] line =
        (LINE_PREFIX + accessKeyId + " " + secretAccessKey + " " + sessionToken + "\n")
            .getBytes(ISO_8859_1);
    return ByteBuffer.allocate(line.length + hadoopTokens.length)
        .put(line)
        .put(hadoopTokens)
        .array();
  }

  @Override
  public String toString() {
    return "S3Credentials[redacted]";
  }
}
