package dev.millrace.cli.support;

import dev.millrace.storage.OutputPathChecker;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.util.Optional;

/** Checks the output path of a command that writes it without a coordinator. */
public final class OutputPaths {
  private OutputPaths() {}

  /**
   * Returns the canonical form of {@code output}, or throws a usage error if it exists or lies in
   * another output.
   */
  public static StoragePath requireAvailable(Storage storage, StoragePath output)
      throws StorageException {
    StoragePath canonical = storage.resolveCanonicalPath(output);
    if (storage.exists(canonical)) {
      throw new CommandException(ExitCode.USAGE, "output " + canonical + " already exists");
    }
    Optional<String> conflict = OutputPathChecker.findNestingConflict(storage, canonical);
    if (conflict.isPresent()) {
      throw new CommandException(ExitCode.USAGE, conflict.get());
    }
    return canonical;
  }
}
