package dev.millrace.coordinator.http;

import dev.millrace.coordinator.http.api.ApiError;
import dev.millrace.coordinator.http.api.Json;

/** A complete HTTP response. */
@SuppressWarnings("ArrayRecordComponent") // The body is written once and never compared.
record Reply(int status, String contentType, byte[] body) {
  static final Reply NO_CONTENT = new Reply(204, "text/plain", new byte[0]);

  static Reply ofJson(Object value) {
    return new Reply(200, "application/json", Json.formatBytes(value));
  }

  static Reply ofError(ApiError error) {
    return new Reply(error.code().getHttpStatus(), "application/json", Json.formatBytes(error));
  }
}
