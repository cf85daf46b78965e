package dev.millrace.storage.file;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Lists and deletes directories of the local file system. */
public final class LocalTrees {
  /** Bounds the stack and the open descriptors. */
  private static final int MAX_DEPTH = 512;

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
   * first failure. Another process may change the tree meanwhile: every step is relative to an open
   * directory and follows no link, so a privileged caller deletes nothing outside the tree.
   */
  public static void deleteTree(Path path) throws IOException {
    deleteTree(path, () -> {});
  }

  /** Also calls {@code progressListener} for each entry of a directory. */
  public static void deleteTree(Path path, Runnable progressListener) throws IOException {
    try {
      if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
        Files.deleteIfExists(path);
        return;
      }
      Path absolutePath = path.toAbsolutePath();
      try (DirectoryStream<Path> parent =
          Files.newDirectoryStream(requireNonNull(absolutePath.getParent()))) {
        if (parent instanceof SecureDirectoryStream<Path> secureParent) {
          deleteEntry(secureParent, absolutePath, 0, progressListener);
        } else { // Not Linux, where no process is privileged.
          for (Path entry : listEntries(path)) {
            deleteTree(entry, progressListener);
            progressListener.run();
          }
          Files.deleteIfExists(path);
        }
      }
    } catch (NoSuchFileException _) {
      // The directory was deleted concurrently.
    }
  }

  private static void deleteEntry(
      SecureDirectoryStream<Path> parent, Path path, int depth, Runnable progressListener)
      throws IOException {
    Path name = path.getFileName();
    try {
      if (!parent
          .getFileAttributeView(name, BasicFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
          .readAttributes()
          .isDirectory()) {
        parent.deleteFile(name);
        return;
      }
      try {
        deleteEntries(parent, path, depth, progressListener);
      } catch (AccessDeniedException e) {
        // Root never gets here, so it never changes a mode through a link.
        if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS) || isAccessible(path)) {
          throw e;
        }
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
        deleteEntries(parent, path, depth, progressListener);
      }
      parent.deleteDirectory(name);
    } catch (NoSuchFileException _) {
      // The entry was deleted concurrently.
    }
  }

  private static void deleteEntries(
      SecureDirectoryStream<Path> parent, Path directory, int depth, Runnable progressListener)
      throws IOException {
    if (depth > MAX_DEPTH) {
      throw new IOException(directory + " is more than " + MAX_DEPTH + " directories deep");
    }
    IOException firstFailure = null;
    try (SecureDirectoryStream<Path> entries =
        parent.newDirectoryStream(directory.getFileName(), LinkOption.NOFOLLOW_LINKS)) {
      List<Path> paths = new ArrayList<>();
      entries.forEach(paths::add);
      for (Path entry : paths) {
        try {
          deleteEntry(entries, entry, depth + 1, progressListener);
          progressListener.run();
        } catch (IOException e) {
          firstFailure = requireNonNullElse(firstFailure, e);
        }
      }
    } catch (DirectoryIteratorException e) {
      throw requireNonNull(e.getCause());
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
  }

  private static boolean isAccessible(Path directory) {
    return Files.isReadable(directory)
        && Files.isWritable(directory)
        && Files.isExecutable(directory);
  }
}
