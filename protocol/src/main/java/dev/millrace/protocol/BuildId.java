package dev.millrace.protocol;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Identifies the code that a process runs by the hash of all jars, which packaging writes beside
 * them. Any change can alter a task's result, so a job uses results of only one build.
 */
public final class BuildId {
  /** Empty for classes outside a distribution, as in unit tests. */
  public static final String CURRENT = readBuildId();

  private BuildId() {}

  private static String readBuildId() {
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path file = Path.of(entry).resolveSibling("build.id");
      if (Files.exists(file)) {
        try {
          return Files.readString(file).strip();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return "";
  }
}
