package dev.millrace.systemtests.support;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;

/** Operations on directory trees that a running node may be changing. */
public final class FileTrees {
  private FileTrees() {}

  /** Lists the regular files under {@code root} in path order, skipping those that disappear. */
  public static List<Path> listFiles(Path root) {
    List<Path> files = new ArrayList<>();
    try {
      Files.walkFileTree(
          root,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              if (attributes.isRegularFile()) {
                files.add(file);
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure)
                throws IOException {
              if (failure instanceof NoSuchFileException) {
                return FileVisitResult.CONTINUE;
              }
              throw failure;
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return files.stream().sorted().toList();
  }

  /** Copies the regular files under {@code source}; files being written are copied in part. */
  public static void copyFiles(Path source, Path destination) throws IOException {
    for (Path file : listFiles(source)) {
      Path copy = destination.resolve(source.relativize(file));
      try {
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      } catch (IOException _) {
        // The file was deleted, or the disk is full. Either leaves a valid stale disk.
      }
    }
  }

  /** Deletes everything inside {@code directory}, which may be a mount point or absent. */
  public static void deleteContents(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      Processes.runCommand(
          "find", directory.toAbsolutePath().toString(), "-mindepth", "1", "-delete");
    }
  }
}
