package dev.millrace.storage.file;

import dev.millrace.storage.IoErrors;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** Classifies the JDK's file system exceptions. */
final class FileErrors {
  private static final String READ_ONLY_REASON = "Read-only file system";

  /** The JDK exposes these errno values only as their strerror text. */
  private static final List<String> PERMANENT_REASONS =
      List.of(
          "Is a directory",
          READ_ONLY_REASON,
          "File name too long",
          "File too large",
          "Too many levels of symbolic links",
          "Operation not permitted",
          "Operation not supported",
          "Invalid argument",
          "Device or resource busy",
          "Invalid cross-device link");

  private FileErrors() {}

  static StorageException translateException(StoragePath path, IOException cause) {
    return switch (cause) {
      case StorageException translated -> translated;
      case NoSuchFileException _ -> new PathNotFoundException(path);
      case FileAlreadyExistsException _ -> new PathExistsException(path);
      case AccessDeniedException _ ->
          StorageException.createPermissionError("Permission denied: " + path, cause);
      default -> {
        String reason = IoErrors.getReason(cause);
        yield isNotDirectory(cause) || PERMANENT_REASONS.stream().anyMatch(reason::startsWith)
            ? new StorageException(reason + ": " + path, cause)
            : new StorageUnavailableException(reason + ": " + path, cause);
      }
    };
  }

  /** Returns whether {@code cause} is EROFS. */
  static boolean isReadOnly(IOException cause) {
    return IoErrors.getReason(cause).startsWith(READ_ONLY_REASON);
  }

  /** Returns whether {@code cause} is ENOTDIR. */
  static boolean isNotDirectory(IOException cause) {
    return IoErrors.getReason(cause).equals("Not a directory");
  }
}
