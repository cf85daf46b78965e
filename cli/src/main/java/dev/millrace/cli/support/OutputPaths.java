package dev.millrace.cli.support;

import dev.millrace.storage.InputFile;
import dev.millrace.storage.OutputPathChecker;
import dev.millrace.storage.OutputReplacement;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import java.util.List;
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
    return requireUnnested(storage, canonical);
  }

  /**
   * Like {@link #requireAvailable}, but accepts an output that a job over {@code inputs} may
   * replace.
   */
  public static StoragePath requireReplaceable(
      Storage storage, StoragePath output, List<InputFile> inputs) throws StorageException {
    StoragePath canonical = storage.resolveCanonicalPath(output);
    try {
      if (storage.exists(canonical)) {
        OutputReplacement.checkReplaceable(storage, canonical, inputs);
      }
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException e) {
      throw new CommandException(ExitCode.USAGE, e.getMessage(), e);
    }
    return requireUnnested(storage, canonical);
  }

  private static StoragePath requireUnnested(Storage storage, StoragePath canonical)
      throws StorageException {
    Optional<String> conflict = OutputPathChecker.findNestingConflict(storage, canonical);
    if (conflict.isPresent()) {
      throw new CommandException(ExitCode.USAGE, conflict.get());
    }
    return canonical;
  }
}
