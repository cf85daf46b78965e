package dev.millrace.table.commit;

import dev.millrace.storage.FileStatus;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StagingNames;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.table.layout.BackfillSettings;
import dev.millrace.table.layout.IncompleteNames;
import dev.millrace.table.layout.PartitionValues;
import dev.millrace.table.layout.TableFormats;
import dev.millrace.table.predicate.ColumnPath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The setting of a job whose output directory is one partition of a table. */
public final class Backfill {
  private static final Pattern FORMAT_SUFFIX =
      Pattern.compile("\\.(csv|json|parquet)(\\.(gz|zst|bz2))?$");

  /** A day without rows may hold only such a file. */
  private static final Pattern DESCRIPTION_FILE = Pattern.compile("(?i)manifest|schema|readme");

  /**
   * The files of Spark, Dask, DuckDB, Hive, pyarrow, Trino and Impala. Others may lie beside a
   * table's partitions.
   */
  private static final Pattern TABLE_FILE =
      Pattern.compile(
          "part-([mr]-)?\\d.*|part\\.\\d+\\..*|data_\\d{1,3}\\..*|\\d{6}_\\d+.*|\\p{XDigit}{32}-\\d+\\..*"
              + "|\\d{8}_\\d{6}_\\d{5}_.*|[-\\p{XDigit}]+_\\d+_data\\.\\d+\\..*");

  private static final int MAX_LISTING_COUNT = 256;

  /** Compares the escaped value of a directory with that of a partition of the output's path. */
  public interface ValueMatcher {
    /** {@code index} counts the compared partitions from the outermost. */
    boolean isOwnValue(int index, String value);
  }

  private Backfill() {}

  /**
   * Throws if a backfill of {@code output} would get another format than the suffix of its table's
   * files names. The tasks compare their content too.
   */
  public static void checkFormat(
      FileSystem storage, StoragePath output, Map<String, String> settings)
      throws StorageUnavailableException {
    Optional<FileStatus> file;
    try {
      file =
          BackfillSettings.getPartition(settings).isEmpty()
              ? Optional.empty()
              : findTableFile(storage, output);
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException _) {
      return; // The job needs no access to the other partitions.
    }
    Matcher suffix = FORMAT_SUFFIX.matcher(file.map(status -> status.path().getName()).orElse(""));
    if (suffix.find()
        && !suffix.group(1).equalsIgnoreCase(settings.get(BackfillSettings.FORMAT_SETTING))) {
      throw new IllegalArgumentException(
          "Output %s is a partition of a table whose file %s has another format; pass --output-format %s, or pass --overwrite=all to write other files"
              .formatted(output, file.orElseThrow().path(), suffix.group(1)));
    }
  }

  /**
   * Returns a file of the partitions in {@code output}, or else of the last partition beside it.
   */
  public static Optional<FileStatus> findTableFile(FileSystem storage, StoragePath output)
      throws StorageException {
    // A day without rows may hold only a manifest. A table need not have any part, hence the limit.
    Optional<FileStatus> part =
        findTableFile(storage, output, OutputListing::isPart, new AtomicInteger(MAX_LISTING_COUNT));
    return part.isPresent()
        ? part
        : findTableFile(storage, output, _ -> true, new AtomicInteger(Integer.MAX_VALUE));
  }

  private static Optional<FileStatus> findTableFile(
      FileSystem storage,
      StoragePath output,
      Predicate<FileStatus> filter,
      AtomicInteger remainingListings)
      throws StorageException {
    Optional<FileStatus> part = findPart(storage, output, filter, remainingListings);
    for (StoragePath path = output; part.isEmpty() && path.isPartition(); path = path.getParent()) {
      part = findPart(storage, path.getParent(), filter, remainingListings);
    }
    return part;
  }

  private static Optional<FileStatus> findPart(
      FileSystem storage,
      StoragePath directory,
      Predicate<FileStatus> filter,
      AtomicInteger remainingListings)
      throws StorageException {
    if (remainingListings.decrementAndGet() < 0 || !storage.exists(directory)) {
      return Optional.empty();
    }
    // Parts come last, and so take precedence over a file such as schema.json.
    List<FileStatus> entries =
        storage.listDirectory(directory).stream()
            .sorted(
                Comparator.comparing(OutputListing::isPart)
                    .thenComparing(entry -> entry.path().getName()))
            .toList();
    for (FileStatus entry : entries.reversed()) {
      Optional<FileStatus> part =
          entry.isDirectory() && entry.path().isPartition()
              ? findPart(storage, entry.path(), filter, remainingListings)
              : Optional.of(entry)
                  .filter(filter)
                  .filter(
                      file ->
                          !file.isDirectory()
                              && file.length() > 0
                              && directory.isPartition()
                              && !file.path().getName().matches("[_.].*"));
      if (part.isPresent()) {
        return part;
      }
    }
    return Optional.empty();
  }

  /**
   * Throws if a job would write a partition inside one of the same column, as {@code dt=X/dt=X}.
   */
  public static void checkOutput(StoragePath output, Map<String, String> settings) {
    for (StoragePath path = output; path.isPartition(); path = path.getParent()) {
      String name = path.getName();
      String column = name.substring(0, name.indexOf('='));
      if (Arrays.stream(
                  settings.getOrDefault(BackfillSettings.PARTITION_COLUMNS_SETTING, "").split(","))
              .anyMatch(column::equalsIgnoreCase)
          && !isBackfilled(name, settings)) {
        throw new IllegalArgumentException(
            "Output %s names a partition of a column in %s, so the setting %s must hold %s/"
                .formatted(
                    output,
                    BackfillSettings.PARTITION_COLUMNS_SETTING,
                    BackfillSettings.SETTING,
                    name));
      }
    }
  }

  /**
   * Throws if the table already holds the rows of the partition {@code output} under another path:
   * with another spelling of a column or a value, or with the partition columns in another order.
   * Also throws if readers would take a partition for a staging directory.
   */
  public static void checkNoDuplicate(
      FileSystem storage, StoragePath output, Map<String, String> settings)
      throws StorageException {
    if (output.isPartition()) {
      checkNoDuplicate(
          storage, output, settings, findExistingPath(storage, output), Announcements.NONE);
    }
  }

  /**
   * Also counts the outputs of {@code others} as partitions with rows.
   *
   * @param existingPath the result of {@link #findExistingPath} before the job created a directory
   */
  static void checkNoDuplicate(
      FileSystem storage,
      StoragePath output,
      Map<String, String> settings,
      StoragePath existingPath,
      Announcements others)
      throws StorageException {
    List<String> columns =
        BackfillSettings.getPartition(settings).isEmpty() ? List.of() : listColumns(settings);
    for (StoragePath path = output; path.isPartition(); path = path.getParent()) {
      String[] own = path.getName().split("=", 2);
      List<StoragePath> siblings = listPartitions(storage, path.getParent(), others);
      for (StoragePath sibling : siblings) {
        String[] other = sibling.getName().split("=", 2);
        String column = getColumn(sibling);
        if ((column.equals(getColumn(path))
                ? !other[0].equals(own[0]) && other[1].equals(own[1])
                : columns.contains(column) && columns.contains(getColumn(path)))
            && mayGetRows(storage, sibling, others)) {
          throw new IllegalArgumentException(
              "Output %s could repeat rows of %s; name the partition columns with the table's spelling and in its order%s"
                  .formatted(output, sibling, others.describeWriter(sibling)));
        }
      }
      if (isBackfilled(path.getName(), settings) && isNewPartition(storage, path, output)) {
        checkSiblings(storage, path, siblings, others);
        IncompleteNames.checkNewPartition(storage, path, siblings);
      }
    }
    checkNoOtherSpelling(storage, output, existingPath, others);
  }

  /** Returns {@code path} if it exists, or else its nearest ancestor that does. */
  static StoragePath findExistingPath(FileSystem storage, StoragePath path)
      throws StorageException {
    return path.isRoot() || storage.exists(path)
        ? path
        : findExistingPath(storage, path.getParent());
  }

  private static List<String> listColumns(Map<String, String> settings) {
    return Arrays.stream(
            settings.getOrDefault(BackfillSettings.PARTITION_COLUMNS_SETTING, "").split(","))
        .map(ColumnPath::normalizeName)
        .toList();
  }

  /**
   * An empty ancestor of {@code output} confirms nothing, because a failed job may have left it.
   */
  private static boolean isNewPartition(
      FileSystem storage, StoragePath partition, StoragePath output) throws StorageException {
    return !storage.exists(output) && !mayHoldRows(storage, partition);
  }

  /**
   * Throws if one of {@code others} has another format than the backfill of {@code output}, or
   * other partition columns, and the table has no file to decide between them.
   */
  static void checkNoOtherLayout(
      FileSystem storage, StoragePath output, Map<String, String> settings, Announcements others)
      throws StorageException {
    if (BackfillSettings.getPartition(settings).isEmpty()) {
      return;
    }
    List<String> columns = listColumns(settings);
    for (Announcements.Announcement other : others.entries()) {
      List<String> otherColumns = listColumns(other.settings());
      if (!describeFormat(settings).equals(describeFormat(other.settings()))
          || (columns.getFirst().equals(otherColumns.getFirst())
              && !columns.equals(otherColumns)
              && !storage.exists(output))) {
        if (hasTableFile(storage, output)) {
          return;
        }
        throw new IllegalArgumentException(
            "Output %s is a partition of a table that a job is creating with another --output-format, --output-header or --partition-by; pass --output-format %s --partition-by %s, or pass --overwrite=all to write other files%s"
                .formatted(
                    output,
                    describeFormat(other.settings()),
                    other.settings().getOrDefault(BackfillSettings.PARTITION_COLUMNS_SETTING, ""),
                    other.describeJob()));
      }
    }
  }

  private static String describeFormat(Map<String, String> settings) {
    String format = settings.getOrDefault(BackfillSettings.FORMAT_SETTING, "");
    return (format.isEmpty() ? "tsv" : format.toLowerCase(Locale.ROOT))
        + (Boolean.parseBoolean(settings.get(BackfillSettings.HEADER_SETTING))
            ? " --output-header"
            : "");
  }

  private static boolean hasTableFile(FileSystem storage, StoragePath output)
      throws StorageUnavailableException {
    try {
      return findTableFile(storage, output).isPresent();
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException _) {
      return false; // A partition that the job's user may not list decides nothing.
    }
  }

  private static IllegalArgumentException createLayoutError(
      StoragePath partition, StoragePath sibling, Announcements others) {
    return new IllegalArgumentException(
        "The new partition %s could repeat rows of %s; name the table's own partition columns. If the two are unrelated, create the output directory and pass --overwrite%s"
            .formatted(partition, sibling, others.describeWriter(sibling)));
  }

  /** Throws if the table has another spelling of a value in {@code output}. */
  private static void checkNoOtherSpelling(
      FileSystem storage, StoragePath output, StoragePath existingPath, Announcements others)
      throws StorageException {
    List<String> values = new ArrayList<>();
    for (StoragePath path = output; path.isPartition(); path = path.getParent()) {
      values.addFirst(PartitionValues.getValue(path.getName()));
    }
    // Text may have both 7 and 007. Only a task knows the column's type, so a directory that exists
    // counts as a value of its own, unless it differs only in its escapes.
    StoragePath path = output;
    for (int count = values.size(); count > 0; count--, path = path.getParent()) {
      boolean exists = existingPath.startsWith(path);
      if (exists && !path.equals(output)) {
        return;
      }
      Optional<StoragePath> duplicate =
          findDuplicate(
              storage,
              path,
              count,
              others,
              (index, value) ->
                  exists
                      ? PartitionValues.isSameText(values.get(index), value)
                      : PartitionValues.mayBeEqual(values.get(index), value));
      if (duplicate.isPresent()) {
        throw new IllegalArgumentException(
            describeDuplicate(output, duplicate.get())
                + (exists
                    ? ""
                    : ". If the values are different texts, create the output directory and pass --overwrite")
                + others.describeWriter(duplicate.get()));
      }
    }
  }

  /** Throws if the new {@code partition} has siblings that are not partitioned by its column. */
  private static void checkSiblings(
      FileSystem storage, StoragePath partition, List<StoragePath> siblings, Announcements others)
      throws StorageUnavailableException {
    String column = getColumn(partition);
    boolean isFirstWithRows = true;
    for (StoragePath sibling : siblings) {
      if (!getColumn(sibling).equals(column) && mayGetRows(storage, sibling, others)) {
        throw createLayoutError(partition, sibling, others);
      }
      isFirstWithRows = isFirstWithRows && !mayHoldRows(storage, sibling);
    }
    for (FileStatus entry : TableFormats.listEntries(storage, partition.getParent())) {
      String name = entry.path().getName();
      if (!entry.isHidden()
          && !entry.isDirectory()
          && entry.length() > 0
          && !isDescription(entry)
          && (TABLE_FILE.matcher(name).matches()
              ? isFirstWithRows
              : siblings.isEmpty() && partition.getParent().isPartition())) {
        throw createLayoutError(partition, entry.path(), others);
      }
    }
  }

  private static boolean isBackfilled(String partitionName, Map<String, String> settings) {
    return ("/" + BackfillSettings.getPartition(settings)).contains("/" + partitionName + "/");
  }

  /**
   * Returns another directory that spells the last {@code count} partitions of {@code output}. It
   * skips an empty one, which a failed job may have left, but takes one that {@code others}
   * announce even if it does not exist yet.
   */
  public static Optional<StoragePath> findDuplicate(
      FileSystem storage, StoragePath output, int count, Announcements others, ValueMatcher matcher)
      throws StorageUnavailableException {
    for (StoragePath path : new TreeSet<>(listSpellings(storage, output, count, others, matcher))) {
      if (!path.equals(output)
          && (others.findAnnouncement(path).isPresent() || mayHoldRows(storage, path))) {
        return Optional.of(path);
      }
    }
    return Optional.empty();
  }

  private static boolean mayGetRows(FileSystem storage, StoragePath directory, Announcements others)
      throws StorageUnavailableException {
    return others.findAnnouncement(directory).isPresent()
        || mayHoldRows(storage, directory, /* countsStaging= */ true);
  }

  /**
   * Returns whether {@code directory} exists, and has a visible file below it or cannot be listed.
   */
  public static boolean mayHoldRows(FileSystem storage, StoragePath directory)
      throws StorageUnavailableException {
    return mayHoldRows(storage, directory, /* countsStaging= */ false);
  }

  /** With {@code countsStaging}, the rows that an active job has yet to commit count too. */
  private static boolean mayHoldRows(
      FileSystem storage, StoragePath directory, boolean countsStaging)
      throws StorageUnavailableException {
    try {
      for (FileStatus entry : storage.listDirectory(directory)) {
        if (entry.isHidden()
            ? countsStaging && StagingNames.isRootName(entry.path().getName())
            : !entry.isDirectory()
                || entry.isLink()
                || mayHoldRows(storage, entry.path(), countsStaging)) {
          return true;
        }
      }
      return false;
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException e) {
      return !(e instanceof PathNotFoundException);
    }
  }

  public static String describeDuplicate(StoragePath output, StoragePath duplicate) {
    return "Output %s would repeat the partition %s; use that spelling in the output, or move its files"
        .formatted(output, duplicate);
  }

  private static List<StoragePath> listSpellings(
      FileSystem storage, StoragePath path, int count, Announcements others, ValueMatcher matcher)
      throws StorageUnavailableException {
    if (count == 0 || !path.isPartition()) {
      return List.of(path);
    }
    String column = getColumn(path);
    List<StoragePath> spellings = new ArrayList<>();
    for (StoragePath parent :
        listSpellings(storage, path.getParent(), count - 1, others, matcher)) {
      for (StoragePath sibling : listPartitions(storage, parent, others)) {
        if (getColumn(sibling).equals(column)
            && matcher.isOwnValue(count - 1, PartitionValues.getValue(sibling.getName()))) {
          spellings.add(sibling);
        }
      }
    }
    return spellings;
  }

  /** Returns the column that a directory's name holds, in the form in which readers compare it. */
  public static String getColumn(StoragePath partition) {
    return ColumnPath.normalizeName(partition.getName().split("=", 2)[0]);
  }

  private static List<StoragePath> listPartitions(
      FileSystem storage, StoragePath directory, Announcements others)
      throws StorageUnavailableException {
    return Stream.concat(
            TableFormats.listEntries(storage, directory).stream()
                .filter(entry -> entry.isDirectory() && entry.path().isPartition())
                .map(FileStatus::path),
            others.streamPartitions(directory))
        .distinct()
        .toList();
  }

  /** Returns whether the name of {@code file} shows that it describes a table, and has no rows. */
  public static boolean isDescription(FileStatus file) {
    return DESCRIPTION_FILE.matcher(file.path().getName()).find();
  }
}
