package dev.millrace.coordinator.http;

import dev.millrace.coordinator.http.api.ApiError;
import dev.millrace.coordinator.http.api.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** A complete HTTP response. */
record Reply(int status, String contentType, long lengthBytes, Body body) {
  static final Reply NO_CONTENT = new Reply(204, "text/plain", new byte[0]);

  /** Writes exactly {@link Reply#lengthBytes} bytes. */
  interface Body {
    void writeTo(OutputStream output) throws IOException;
  }

  Reply(int status, String contentType, byte[] body) {
    this(status, contentType, body.length, output -> output.write(body));
  }

  /**
   * Formats the immutable {@code value} once for its length and once for the connection, because a
   * report's text can be several times as large as its objects.
   */
  static Reply ofJson(Object value) {
    var counter = new ByteCounter();
    try {
      Json.writeValue(value, counter);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Reply(
        200, "application/json", counter.byteCount, output -> Json.writeValue(value, output));
  }

  static Reply ofError(ApiError error) {
    return new Reply(error.code().getHttpStatus(), "application/json", Json.formatBytes(error));
  }

  private static final class ByteCounter extends OutputStream {
    private long byteCount;

    @Override
    public void write(int value) {
      byteCount++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      byteCount += length;
    }
  }
}
