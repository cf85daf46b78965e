package dev.millrace.storage.file;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** Lists and deletes directories of the local file system. */
public final class LocalTrees {
  private LocalTrees() {}

  public static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /**
   * Deletes as much of {@code path} as it can, read-only directories included, and then throws the
   * first failure. It follows no link, and another process may delete the same files meanwhile.
   */
  public static void deleteTree(Path path) throws IOException {
    try {
      if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
        deleteEntries(path);
      }
      Files.deleteIfExists(path);
    } catch (NoSuchFileException _) {
      // The directory was deleted concurrently.
    }
  }

  private static void deleteEntries(Path directory) throws IOException {
    if (!(Files.isReadable(directory)
        && Files.isWritable(directory)
        && Files.isExecutable(directory))) {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
    IOException firstFailure = null;
    for (Path entry : listEntries(directory)) {
      try {
        deleteTree(entry);
      } catch (IOException e) {
        firstFailure = requireNonNullElse(firstFailure, e);
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
  }
}
