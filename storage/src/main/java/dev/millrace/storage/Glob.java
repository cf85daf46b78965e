package dev.millrace.storage;

import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Shell-style patterns: {@code *}, {@code **}, {@code ?}, {@code [a-z]}, {@code {a,b}} and
 * backslash escapes.
 */
final class Glob {
  /** The path component that matches any number of directories. */
  static final String ANY_DEPTH = "**";

  private static final Pattern DOUBLE_STAR = Pattern.compile("(?<!\\\\)\\*\\*");
  private static final int MAX_EXPANSION_COUNT = 10_000;
  private static final int MAX_PATTERN_LENGTH = 65_536;
  private static final Pattern METACHARACTER = Pattern.compile("[*?\\[{\\\\]");
  private static final Pattern INNERMOST_BRACES = Pattern.compile("(?<!\\\\)\\{([^{}]*)}");

  private Glob() {}

  static boolean isPattern(String text) {
    return METACHARACTER.matcher(text).find();
  }

  /**
   * Returns one pattern for each choice of alternatives, which may be nested and contain slashes.
   */
  static Set<String> expandBraces(String pattern) throws StorageException {
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      throw new StorageException("Input glob is longer than " + MAX_PATTERN_LENGTH + " characters");
    }
    Set<String> expanded = new LinkedHashSet<>();
    Deque<String> pending = new ArrayDeque<>(List.of(pattern));
    for (int count = 0; !pending.isEmpty(); count++) {
      String next = pending.remove();
      Matcher braces = INNERMOST_BRACES.matcher(next);
      if (!braces.find()) {
        expanded.add(next);
        continue;
      }
      for (String alternative : braces.group(1).split(",", -1)) {
        if (count + pending.size() >= MAX_EXPANSION_COUNT) {
          throw new StorageException(
              "Input glob has more than " + MAX_EXPANSION_COUNT + " alternatives: " + pattern);
        }
        pending.add(next.substring(0, braces.start()) + alternative + next.substring(braces.end()));
      }
    }
    return expanded;
  }

  /** Compiles the pattern of one path component. */
  static Predicate<String> compileName(String pattern) throws StorageException {
    if (DOUBLE_STAR.matcher(pattern).find()) {
      throw new StorageException(
          "Invalid input glob '"
              + pattern
              + "': ** must be a whole component, as in logs/**/*.tsv");
    }
    try {
      // Hadoop and bash negate a class with ^, which the JDK would match literally.
      PathMatcher matcher =
          FileSystems.getDefault()
              .getPathMatcher("glob:" + pattern.replaceAll("(?<!\\\\)\\[\\^", "[!"));
      return name -> matcher.matches(Path.of(name));
    } catch (PatternSyntaxException e) {
      throw new StorageException("Invalid input glob '" + pattern + "': " + e.getDescription(), e);
    }
  }
}
