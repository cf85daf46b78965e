package dev.millrace.coordinator.http;

import dev.millrace.coordinator.http.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Ends a request with an error reply. */
final class ApiException extends RuntimeException {
  private final ErrorCode code;

  ApiException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  ErrorCode getCode() {
    return code;
  }

  static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new ApiException(ErrorCode.INVALID, name + " is required");
    }
    return value;
  }

  static <T extends Number> T requireRange(String name, T value, long minimum, long maximum) {
    if (value.longValue() < minimum || value.longValue() > maximum) {
      throw new ApiException(
          ErrorCode.INVALID,
          name + " must be from " + minimum + " to " + maximum + ", but is " + value);
    }
    return value;
  }
}
