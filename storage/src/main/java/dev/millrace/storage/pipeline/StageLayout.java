package dev.millrace.storage.pipeline;

import dev.millrace.storage.ConcurrentCalls;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.InputManifest;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The files of a finished stage, and the settings that tell a later stage about its sources.
 *
 * <pre>
 * DIRECTORY/records/part-N    its typed result, if a later stage uses it
 *           rows/             if it is published: renamed to OUTPUT/NAME
 * </pre>
 */
public final class StageLayout {
  public static final String RECORD_DIRECTORY = "records";
  public static final String ROW_DIRECTORY = "rows";

  private static final String LEFT_SPLIT_COUNT = "stage.left-split-count";
  private static final String LOOKUP_PREFIX = "stage.lookup-files.";

  /** The result files of a stage. Their number exposes one that storage has lost. */
  public record Result(StoragePath stageDirectory, int fileCount) {
    /** Lists the files. A map-only stage without input has none. */
    public InputManifest pinFiles(Storage storage) throws StorageException {
      if (fileCount == 0) {
        return new InputManifest(List.of(), List.of(), Map.of());
      }
      StoragePath directory = stageDirectory.resolve(RECORD_DIRECTORY);
      InputManifest manifest = InputManifest.pinInputs(storage, List.of(directory));
      if (manifest.files().size() != fileCount) {
        throw new StorageException(
            "Expected %d files in %s, but found %d"
                .formatted(fileCount, directory, manifest.files().size()));
      }
      return manifest;
    }
  }

  private StageLayout() {}

  /** Records that the splits from {@code splitCount} on belong to the right source of a join. */
  public static void putLeftSplitCount(Map<String, String> settings, int splitCount) {
    settings.put(LEFT_SPLIT_COUNT, Integer.toString(splitCount));
  }

  /** Returns the index, among its stage's sources, of the one to which a split belongs. */
  public static int getSourceIndex(Map<String, String> settings, int splitIndex) {
    String leftCount = settings.get(LEFT_SPLIT_COUNT);
    return leftCount == null || splitIndex < Integer.parseInt(leftCount) ? 0 : 1;
  }

  public static void putLookup(Map<String, String> settings, String stageName, Result result) {
    settings.put(LOOKUP_PREFIX + stageName, result.fileCount() + " " + result.stageDirectory());
  }

  public static Optional<Result> findLookup(Map<String, String> settings, String stageName) {
    return Optional.ofNullable(settings.get(LOOKUP_PREFIX + stageName))
        .map(text -> text.split(" ", 2))
        .map(parts -> new Result(StoragePath.parse(parts[1]), Integer.parseInt(parts[0])));
  }

  public static StorageException createDamageError(String stageName) {
    return new StorageException(
        "A file of stage " + stageName + " was changed or lost after that stage had finished");
  }

  /**
   * Durably moves the content of {@code rows} to {@code prefix} in {@code output}. It may be
   * repeated, so the caller verifies the result.
   */
  public static void moveRows(Storage storage, StoragePath rows, StoragePath output, String prefix)
      throws StorageException {
    List<StoragePath> sources =
        prefix.isEmpty()
            ? storage.listDirectory(rows).stream().map(FileStatus::path).toList()
            : List.of(rows);
    ConcurrentCalls.runForEach(
        output,
        sources,
        source -> {
          try {
            storage.publishIfAbsent(
                source, output.resolve(prefix.isEmpty() ? source.getName() : prefix));
          } catch (PathNotFoundException | PathExistsException _) {
            // An earlier try, or another leader, has moved it.
          }
        });
    storage.syncDirectory(output);
  }
}
