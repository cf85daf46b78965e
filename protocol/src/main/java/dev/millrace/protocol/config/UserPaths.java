package dev.millrace.protocol.config;

import java.nio.file.Path;

/**
 * Parses the paths in options, variables and settings. A shell leaves the tilde of {@code
 * --output=~/x} and of a quoted glob unexpanded.
 */
public final class UserPaths {
  private UserPaths() {}

  /** Returns {@code $HOME}, as a shell does, or else the account's home directory. */
  public static Path getHomeDirectory() {
    String home = System.getenv().getOrDefault("HOME", "");
    return Path.of(home.isEmpty() ? System.getProperty("user.home") : home);
  }

  /**
   * Parses a local path.
   *
   * @throws ConfigException as {@link #expandHome} does
   */
  public static Path parsePath(String text) {
    return Path.of(expandHome(text));
  }

  /**
   * Replaces the leading {@code ~} of a path with the home directory. A URI is returned unchanged.
   *
   * @throws ConfigException if {@code text} is empty or starts with {@code ~NAME}
   */
  public static String expandHome(String text) {
    if (text.isEmpty()) {
      throw new ConfigException("the path is empty");
    }
    if (text.equals("~") || text.startsWith("~/")) {
      return getHomeDirectory() + text.substring(1);
    }
    if (text.startsWith("~")) {
      throw new ConfigException(
          "cannot expand '%s'; write an absolute path, or './%s' for a name that starts with a tilde"
              .formatted(text, text));
    }
    return text;
  }
}
