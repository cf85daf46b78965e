package dev.millrace.storage;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses the files of a directory whose metadata decides which of them are current. Such a
 * directory keeps replaced or uncommitted files, so reading all of them would count rows twice.
 */
final class TableFormats {
  /** A format, and the path that marks it, relative to the table's root. */
  private record Marker(String format, String path) {}

  private static final Marker DELTA = new Marker("Delta Lake", "_delta_log");
  private static final Marker HUDI = new Marker("Hudi", ".hoodie");
  private static final Marker SPARK_SINK =
      new Marker("Spark Structured Streaming", "_spark_metadata");
  private static final Marker PAIMON = new Marker("Paimon", "schema/schema-0");
  private static final Marker ICEBERG = new Marker("Iceberg", "metadata");
  private static final List<Marker> HIDDEN_MARKERS = List.of(DELTA, HUDI, SPARK_SINK);

  private static final Pattern HIVE_DIRECTORY =
      Pattern.compile("base_0\\d{6}(_v\\d+)?|(delete_)?delta_0\\d{6}_\\d{7}(_\\d{4})?(_v\\d+)?");
  private static final Pattern DUCKLAKE_FILE =
      Pattern.compile("ducklake-[-0-9a-f]{36}.*\\.parquet");
  private static final Pattern DATABRICKS_FILE = Pattern.compile("part-\\d+-tid-(\\d+)-.*");

  /** A directory that is a table if it has the marker. */
  private record Candidate(StoragePath root, Marker marker) {}

  private final Set<Candidate> candidates = new LinkedHashSet<>();
  private final Map<StoragePath, String> transactionsByDirectory = new HashMap<>();

  /** Returns the format whose hidden metadata directory is in {@code root}. */
  static Optional<String> findFormat(Storage storage, StoragePath root) throws StorageException {
    for (Marker marker : HIDDEN_MARKERS) {
      if (storage.exists(root.resolve(marker.path()))) {
        return Optional.of(marker.format());
      }
    }
    return Optional.empty();
  }

  /** Fails if an entry that the input matches shows that its directory is a table. */
  static void checkEntry(FileStatus entry) throws StorageException {
    for (Marker marker : HIDDEN_MARKERS) {
      if (entry.isDirectory() && marker.path().equals(entry.path().getName())) {
        throw createFailure(entry.path().getParent(), marker);
      }
    }
  }

  /**
   * Notes the tables to which {@code file}, a canonical path, may belong. Fails if its path proves
   * one.
   */
  void addFile(StoragePath file) throws StorageException {
    String name = file.getName();
    StoragePath directory = file.getParent();
    StoragePath root = directory.getTableRoot();
    if (HIVE_DIRECTORY.matcher(directory.getName()).matches()) {
      throw createFailure(
          directory.getParent().getTableRoot(), new Marker("Hive ACID", directory.getName()));
    }
    if (DUCKLAKE_FILE.matcher(name).matches()) {
      throw createFailure(root, new Marker("DuckLake", name));
    }
    Matcher transaction = DATABRICKS_FILE.matcher(name);
    if (transaction.matches()
        && !transactionsByDirectory
            .computeIfAbsent(directory, _ -> transaction.group(1))
            .equals(transaction.group(1))) {
      throw createFailure(root, new Marker("Databricks with several transactions", name));
    }
    candidates.add(new Candidate(root, SPARK_SINK));
    if (directory.getName().startsWith("bucket-")) {
      candidates.add(new Candidate(directory.getParent().getTableRoot(), PAIMON));
    }
    // The partition directories of these formats can have any name.
    while (name.endsWith(".parquet")
        && !root.isRoot()
        && candidates.add(new Candidate(root, DELTA))) {
      candidates.add(new Candidate(root, HUDI));
      if (root.getName().equals("data")) {
        candidates.add(new Candidate(root.getParent(), ICEBERG));
      }
      root = root.getParent().getTableRoot();
    }
  }

  /**
   * Fails if an added file belongs to a table.
   *
   * @param listedDirectories those of whose entries {@link #checkEntry} has seen all
   */
  void checkNoTable(Storage storage, Set<StoragePath> listedDirectories) throws StorageException {
    List<Candidate> unknown =
        candidates.stream()
            .filter(
                candidate ->
                    !(HIDDEN_MARKERS.contains(candidate.marker())
                        && listedDirectories.contains(candidate.root())))
            .toList();
    if (!unknown.isEmpty()) {
      ConcurrentCalls.runForEach(
          unknown.getLast().root(),
          unknown,
          candidate -> {
            StoragePath path = candidate.root().resolve(candidate.marker().path());
            if (candidate.marker().equals(ICEBERG)
                ? hasIcebergMetadata(storage, path)
                : storage.exists(path)) {
              throw createFailure(candidate.root(), candidate.marker());
            }
          });
    }
  }

  private static boolean hasIcebergMetadata(Storage storage, StoragePath metadata)
      throws StorageException {
    try {
      return storage.exists(metadata)
          && storage.listLocated(metadata).stream()
              .anyMatch(entry -> entry.status().path().getName().contains(".metadata.json"));
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException _) {
      return false; // Whoever may read a table's data may list its metadata, so this is no table.
    }
  }

  private static StorageException createFailure(StoragePath root, Marker marker) {
    return new StorageException(
        "%s is a table of %s, as %s shows. Only its metadata says which files are current; export it as plain files"
            .formatted(root, marker.format(), marker.path()));
  }
}
