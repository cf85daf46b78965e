package dev.millrace.protocol.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Creates files and directories that only their owner can ever read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Creates {@code directory} and its missing parents with mode 0700. */
  public static void createDirectories(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Atomically creates or replaces {@code file} with mode 0600 and synced content. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            Objects.requireNonNull(file.toAbsolutePath().getParent()),
            ".new-",
            "",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
