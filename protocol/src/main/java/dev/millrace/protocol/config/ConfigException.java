package dev.millrace.protocol.config;

/** A configuration that an operator must correct. The message is complete without a stack trace. */
public final class ConfigException extends IllegalArgumentException {
  public ConfigException(String message) {
    super(message);
  }

  public ConfigException(String message, Throwable cause) {
    super(message, cause);
  }
}
