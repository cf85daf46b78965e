package dev.millrace.cli.support;

import dev.millrace.storage.FileSystem;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.Libc;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.table.commit.OutputPathChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Checks the output path of a command that writes it without a coordinator. */
public final class OutputPaths {
  private OutputPaths() {}

  /**
   * Returns the canonical form of {@code output}, or throws a usage error if it exists or lies in
   * another output.
   */
  public static StoragePath requireAvailable(FileSystem storage, StoragePath output)
      throws StorageException {
    StoragePath canonical = resolveOutput(storage, output);
    if (storage.exists(canonical)) {
      throw new CommandException(ExitCode.USAGE, "output " + canonical + " already exists");
    }
    return requireUnnested(storage, canonical);
  }

  /**
   * Like {@link #requireAvailable}, but accepts an output that a job over {@code inputs} may
   * replace.
   */
  public static StoragePath requireReplaceable(
      FileSystem storage, StoragePath output, List<InputFile> inputs) throws StorageException {
    StoragePath canonical = resolveOutput(storage, output);
    try {
      if (storage.exists(canonical)) {
        OutputPathChecker.checkReplaceable(storage, canonical, inputs);
      }
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException e) {
      throw new CommandException(ExitCode.USAGE, e.getMessage(), e);
    }
    return requireUnnested(storage, canonical);
  }

  /** Returns the group and other bits of this process's umask. */
  public static int readUmask() throws IOException {
    // umask(2) reads it only by changing it, and linking a native call would delay each submission.
    Path status = Path.of("/proc/self/status");
    Optional<String> line =
        Files.exists(status)
            ? Files.readAllLines(status).stream()
                .filter(field -> field.startsWith("Umask:"))
                .findFirst()
            : Optional.empty();
    if (line.isPresent()) {
      return Integer.parseInt(line.get().replace("Umask:", "").strip(), 8) & 0077;
    }
    int umask = Libc.callFunction("umask", 0077);
    Libc.callFunction("umask", umask);
    return umask & 0077;
  }

  private static StoragePath requireUnnested(FileSystem storage, StoragePath canonical)
      throws StorageException {
    Optional<String> conflict = OutputPathChecker.findNestingConflict(storage, canonical);
    if (conflict.isPresent()) {
      throw new CommandException(ExitCode.USAGE, conflict.get());
    }
    return canonical;
  }

  private static StoragePath resolveOutput(FileSystem storage, StoragePath output)
      throws StorageException {
    try {
      return OutputPathChecker.resolveOutput(storage, output);
    } catch (StorageException e) {
      if (output.isS3()) {
        throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()), e);
      }
      throw e;
    }
  }
}
