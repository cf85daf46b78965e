package dev.millrace.worker.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operations on the worker's own directories. */
public final class LocalFiles {
  private static final Logger LOG = LoggerFactory.getLogger(LocalFiles.class);

  private LocalFiles() {}

  static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    }
  }

  /**
   * Deletes as much of {@code path} as it can, including directories that a task made read-only,
   * and logs the rest. It follows no link.
   */
  public static void deleteRecursively(Path path) {
    try {
      if (Files.isDirectory(path) && !Files.isSymbolicLink(path)) {
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
        listDirectory(path).forEach(LocalFiles::deleteRecursively);
      }
      Files.deleteIfExists(path);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete {}: {}", path, e.toString());
    }
  }
}
