package dev.millrace.storage.file;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists and deletes directories of the local file system. */
public final class LocalTrees {
  /** Bounds the stack and the open descriptors. */
  private static final int MAX_DEPTH = 512;

  /** The top of a tree that is being deleted. Subtrees below {@link #MAX_DEPTH} move into it. */
  private record Root(Path path, SecureDirectoryStream<Path> stream, Queue<Path> pendingEntries) {}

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
   * directory, follows no link and enters no mount, so a privileged caller deletes nothing outside
   * the tree.
   */
  public static void deleteTree(Path path) throws IOException {
    deleteTree(path, () -> {});
  }

  /** Like {@link #deleteTree(Path)}, for temporary files that are not worth a failure. */
  public static void deleteTreeQuietly(Path path) {
    try {
      deleteTree(path);
    } catch (IOException _) {
      // What could be deleted has been.
    }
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
          deleteEntry(secureParent, absolutePath, null, 0, progressListener);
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
      SecureDirectoryStream<Path> parent,
      Path path,
      @Nullable Root root,
      int depth,
      Runnable progressListener)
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
      if (root != null && tryDeleteEmptyDirectory(parent, name)) {
        return;
      }
      try {
        deleteEntries(parent, path, root, depth, progressListener);
      } catch (AccessDeniedException e) {
        // Root never gets here, so it never changes a mode through a link.
        if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)
            || LinuxAttributes.isAccessible(path)) {
          throw e;
        }
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
        deleteEntries(parent, path, root, depth, progressListener);
      }
      parent.deleteDirectory(name);
    } catch (NoSuchFileException _) {
      // The entry was deleted concurrently, or moved to the root.
    }
  }

  /** Throws for a mount point, because rmdir(2) reports EBUSY before it looks for entries. */
  private static boolean tryDeleteEmptyDirectory(SecureDirectoryStream<Path> parent, Path name)
      throws IOException {
    try {
      parent.deleteDirectory(name);
      return true;
    } catch (DirectoryNotEmptyException _) {
      return false;
    }
  }

  private static void deleteEntries(
      SecureDirectoryStream<Path> parent,
      Path directory,
      @Nullable Root root,
      int depth,
      Runnable progressListener)
      throws IOException {
    if (root != null && depth > MAX_DEPTH) {
      Path moved = root.path().resolve(UUID.randomUUID().toString());
      parent.move(directory.getFileName(), root.stream(), moved.getFileName());
      root.pendingEntries().add(moved);
      return;
    }
    IOException firstFailure = null;
    try (SecureDirectoryStream<Path> entries =
        parent.newDirectoryStream(directory.getFileName(), LinkOption.NOFOLLOW_LINKS)) {
      Queue<Path> paths = new ArrayDeque<>();
      entries.forEach(paths::add);
      Root treeRoot = root == null ? new Root(directory, entries, paths) : root;
      while (!paths.isEmpty()) {
        try {
          deleteEntry(entries, paths.remove(), treeRoot, depth + 1, progressListener);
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
}
