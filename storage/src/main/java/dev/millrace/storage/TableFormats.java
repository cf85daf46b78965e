package dev.millrace.storage;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses the files of Delta Lake, Hudi and Iceberg tables. Such a table keeps replaced files, so
 * reading all of them would count rows twice.
 */
final class TableFormats {
  private static final Map<String, String> FORMATS_BY_LOG_NAME =
      Map.of("_delta_log", "Delta Lake", ".hoodie", "Hudi");

  private TableFormats() {}

  /**
   * Fails if the input holds a table's log, or a Parquet file below a table's directory.
   *
   * @param skippedPaths the hidden entries that listings found
   * @param listedDirectories the directories whose hidden entries are all in {@code skippedPaths}
   */
  static void checkNoTable(
      Storage storage,
      List<InputFile> files,
      Set<StoragePath> skippedPaths,
      Set<StoragePath> listedDirectories)
      throws StorageException {
    for (StoragePath path : skippedPaths) {
      String format = FORMATS_BY_LOG_NAME.get(path.getName());
      if (format != null) {
        throw createFailure(format, path);
      }
    }
    List<StoragePath> directories = listPossibleRoots(storage, files);
    if (directories.isEmpty()) {
      return;
    }
    ConcurrentCalls.runForEachIndex(
        directories.getFirst(),
        directories.size(),
        index -> {
          StoragePath directory = directories.get(index);
          if (!listedDirectories.contains(directory)) {
            checkNoLog(storage, directory);
          }
          if (directory.getName().equals("data")) {
            checkNoIcebergMetadata(storage, directory.getParent().resolve("metadata"));
          }
        });
  }

  /** Returns the ancestors of the Parquet files, except for {@code COLUMN=VALUE} partitions. */
  private static List<StoragePath> listPossibleRoots(Storage storage, List<InputFile> files)
      throws StorageException {
    Set<StoragePath> ancestors = new HashSet<>();
    for (InputFile file : files) {
      StoragePath path = file.path();
      if (path.getName().endsWith(".parquet")) {
        StoragePath directory =
            (path.isLocal() ? storage.resolveCanonicalPath(path) : path).getParent();
        while (ancestors.add(directory)) {
          directory = directory.getParent();
        }
      }
    }
    return ancestors.stream()
        .filter(path -> !path.path().equals("/") && !path.getName().contains("="))
        .sorted()
        .toList();
  }

  private static void checkNoLog(Storage storage, StoragePath directory) throws StorageException {
    for (Map.Entry<String, String> format : FORMATS_BY_LOG_NAME.entrySet()) {
      StoragePath log = directory.resolve(format.getKey());
      if (storage.exists(log)) {
        throw createFailure(format.getValue(), log);
      }
    }
  }

  private static void checkNoIcebergMetadata(Storage storage, StoragePath metadata)
      throws StorageException {
    List<LocatedStatus> entries;
    try {
      entries = storage.exists(metadata) ? storage.listLocated(metadata) : List.of();
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException _) {
      return; // Whoever may read a table's data may list its metadata, so this is no table.
    }
    if (entries.stream()
        .anyMatch(entry -> entry.status().path().getName().contains(".metadata.json"))) {
      throw createFailure("Iceberg", metadata);
    }
  }

  private static StorageException createFailure(String format, StoragePath log) {
    return new StorageException(
        "%s is a table of %s, whose log %s decides which of its files are current; export it as plain Parquet files"
            .formatted(log.getParent(), format, log.getName()));
  }
}
