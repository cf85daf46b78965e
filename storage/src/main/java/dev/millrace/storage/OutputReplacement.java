package dev.millrace.storage;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Replaces an output directory, and keeps the old one until the new one is published. Every step
 * may be repeated, by several processes at once.
 *
 * <pre>
 * WORK/swap/old      the old output moves here, and then
 * WORK/sealed/old    its parent is renamed
 * </pre>
 *
 * The new output is published, or the old one restored, only after that rename. A process that was
 * paused before its move therefore finds no target for it.
 *
 * @param workDirectory in the job's staging directory
 */
public record OutputReplacement(Storage storage, StoragePath output, StoragePath workDirectory) {
  private static final String OLD_NAME = "old";

  /** What Hadoop and Spark write beside their parts. */
  private static final Pattern MARKER_NAME = Pattern.compile("_SUCCESS|\\..+\\.crc");

  /** Identifies a file by whichever path it is reached. */
  private record FileVersion(String fileId, long length, long modificationTimeNanos) {}

  /** Throws unless the existing {@code output} holds only part files, none of which is an input. */
  public static void checkReplaceable(Storage storage, StoragePath output, List<InputFile> inputs)
      throws StorageException {
    Set<FileVersion> parts = new HashSet<>();
    for (FileStatus part : listOldOutput(storage, output).listParts()) {
      parts.add(new FileVersion(part.fileId(), part.length(), part.modificationTimeNanos()));
    }
    for (InputFile input : inputs) {
      if (parts.contains(
          new FileVersion(input.fileId(), input.length(), input.modificationTimeNanos()))) {
        throw new StorageException(
            "Cannot overwrite " + output + ", which holds the job's input " + input.path());
      }
    }
  }

  /** Called once, before any other process knows the work directory. */
  public void createDirectories() throws StorageException {
    // Storage publishes only a directory that is not empty.
    storage.createDirectory(getSwapDirectory());
    storage.createDirectory(getSwapDirectory().resolve("placeholder"));
    storage.syncDirectory(getSwapDirectory());
  }

  /**
   * Frees the output path for a new output that has {@code newPartitions}.
   *
   * @throws StorageException without moving anything, if the old output must not be replaced
   */
  public void moveOldOutputAway(Set<String> newPartitions, boolean mayDropPartitions)
      throws StorageException {
    try {
      if (storage.exists(getSwapDirectory())) {
        NavigableSet<String> dropped = listOldOutput(storage, output).listPartitions();
        dropped.removeAll(newPartitions);
        if (!dropped.isEmpty() && !mayDropPartitions) {
          throw new StorageException(
              "Overwriting "
                  + output
                  + " would drop "
                  + dropped.size()
                  + " partition(s), such as "
                  + dropped.first()
                  + "; name one partition's directory as the output, or pass --overwrite=all");
        }
        storage.publishIfAbsent(output, getSwapDirectory().resolve(OLD_NAME));
      }
    } catch (PathNotFoundException | PathExistsException _) {
      // There is no old output, or it has been moved.
    }
    sealSwapDirectory();
  }

  /**
   * Moves the old output back, once the new one can no longer be published.
   *
   * @return whether it went to {@code fallback}, because something else occupies the output path
   */
  public boolean restoreOldOutput(StoragePath fallback) throws StorageException {
    sealSwapDirectory();
    StoragePath old = getSealedDirectory().resolve(OLD_NAME);
    for (StoragePath target : List.of(output, fallback)) {
      try {
        storage.publishIfAbsent(old, target);
      } catch (PathNotFoundException | PathExistsException _) {
        // It was never moved, is back already, or needs the next target.
      }
    }
    if (storage.exists(old)) {
      throw new StorageException(
          "Cannot move the previous output from " + old + " to " + output + " or " + fallback);
    }
    storage.syncDirectory(output.getParent());
    return storage.exists(fallback);
  }

  private void sealSwapDirectory() throws StorageException {
    try {
      storage.publishIfAbsent(getSwapDirectory(), getSealedDirectory());
    } catch (PathNotFoundException | PathExistsException _) {
      storage.syncDirectory(workDirectory);
    }
  }

  private static OutputListing listOldOutput(Storage storage, StoragePath output)
      throws StorageException {
    if (!storage
        .findStatus(output)
        .orElseThrow(() -> new PathNotFoundException(output))
        .isDirectory()) {
      throw new StorageException("Cannot overwrite " + output + ", which is not a directory");
    }
    return OutputListing.listOutput(
        storage,
        output,
        file -> {
          if (!OutputListing.isPart(file)
              && (file.isDirectory() || !MARKER_NAME.matcher(file.path().getName()).matches())) {
            throw new StorageException(
                "Cannot overwrite " + output + ", because " + file.path() + " is not a part file");
          }
        });
  }

  private StoragePath getSwapDirectory() {
    return workDirectory.resolve("swap");
  }

  private StoragePath getSealedDirectory() {
    return workDirectory.resolve("sealed");
  }
}
