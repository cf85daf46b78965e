package dev.millrace.storage.s3;

/** An access key. {@code sessionToken} is empty unless the key is temporary. */
public record S3Credentials(String accessKeyId, String secretAccessKey, String sessionToken) {
  @Override
  public String toString() {
    return "S3Credentials[redacted]";
  }
}
