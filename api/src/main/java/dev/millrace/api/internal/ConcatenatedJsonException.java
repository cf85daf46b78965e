package dev.millrace.api.internal;

/** Text that must be one JSON object has a second one after it. */
public final class ConcatenatedJsonException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  ConcatenatedJsonException(int offset) {
    super(
        "invalid JSON object: expected the end of the text, not a second object, at byte "
            + offset);
  }
}
