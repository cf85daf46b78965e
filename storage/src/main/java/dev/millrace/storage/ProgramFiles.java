package dev.millrace.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Reads the programs that a job has used from its machines, instead of shipping them. */
public final class ProgramFiles {
  private static final long MAX_FILE_BYTES = 1L << 30;

  private ProgramFiles() {}

  /**
   * Returns the name under which a task reports the files of this machine, or "" if it has none.
   */
  public static String readHostName() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException _) {
      return "";
    }
  }

  /** Returns the checksums, for {@link #hasChecksum}, of those {@code paths} that can be read. */
  public static Map<String, Long> computeChecksums(Storage storage, Collection<String> paths) {
    Map<String, Long> checksumsByPath = new TreeMap<>();
    for (String path : paths) {
      try {
        StoragePath file = StoragePath.of(Path.of(path));
        FileStatus status = storage.getStatus(file);
        if (status.kind() == FileStatus.Kind.FILE && status.length() <= MAX_FILE_BYTES) {
          checksumsByPath.put(path, readChecksums(storage, file));
        }
      } catch (IOException | InvalidPathException _) {
        // It may be installed on other machines only.
      }
    }
    return checksumsByPath;
  }

  /** A streaming task reports a CRC32C, and a Python task a CRC-32. */
  public static boolean hasChecksum(long checksums, int expected) {
    return (int) (checksums >>> Integer.SIZE) == expected || (int) checksums == expected;
  }

  private static long readChecksums(Storage storage, StoragePath file) throws IOException {
    var crc32c = new CRC32C();
    var crc32 = new CRC32();
    try (var input =
        new CheckedInputStream(new CheckedInputStream(storage.openFile(file, 0), crc32c), crc32)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    return (crc32c.getValue() << Integer.SIZE) | crc32.getValue();
  }
}
