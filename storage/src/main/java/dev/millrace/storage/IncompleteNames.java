package dev.millrace.storage;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses the files and directories whose names show that their writer has yet to rename them. */
public final class IncompleteNames {
  private static final String COPYING_SUFFIX = "._COPYING_";

  /**
   * The suffixes of Hadoop, Flume and download tools, and the staging directory of Beam's Python
   * SDK.
   */
  private static final Pattern MARKER =
      Pattern.compile(
          "(?i)\\.(_COPYING_|te?mp(\\.(gz|zst|bz2|snappy|lz4|deflate))?|inprogress|crdownload|filepart"
              + "|partial|part)$|\\.inprogress(?=\\.[-0-9a-f]+$)|^beam-temp-(?=.*-[0-9a-f]{32}$)");

  private final Map<StoragePath, String> messagesByPath = new TreeMap<>();
  private final Set<StoragePath> namedPaths = new HashSet<>();

  /**
   * Notes an input file, or a directory that holds one.
   *
   * @param namePattern the component of the input that matched the entry's name
   */
  void addEntry(Storage storage, FileStatus entry, String namePattern) throws StorageException {
    StoragePath path = entry.path();
    String marker = findMarker(storage, path, entry.isDirectory()).orElse(null);
    if (marker == null) {
      return;
    }
    if (namePattern.contains(marker)) {
      namedPaths.add(path);
      return;
    }
    messagesByPath.put(
        path,
        ("Input %s %s is incomplete, as its %s %s shows. Wait until it is renamed, delete"
                    + " it, or select files with a glob. An input that spells %4$s out reads it.")
                .formatted(
                    entry.isDirectory() ? "directory" : "file",
                    path,
                    marker.startsWith(".") ? "suffix" : "prefix",
                    marker)
            + (entry.isDirectory() && path.isPartition()
                ? " If it is part of the partition's value, rename the directory to "
                    + escapeDots(path)
                : ""));
  }

  /** Throws if the new {@code partition} would make jobs refuse its table as incomplete. */
  static void checkNewPartition(Storage storage, StoragePath partition, List<StoragePath> siblings)
      throws StorageException {
    for (StoragePath sibling : siblings) {
      Matcher marker = MARKER.matcher(sibling.getName());
      if (marker.find()
          && sibling.getName().substring(0, marker.start()).equals(partition.getName())
          && isPartitionValue(storage, sibling, marker)) {
        throw new IllegalArgumentException(
            "Beside the new partition %s, jobs would take %s for an incomplete copy of it; rename that directory to %s"
                .formatted(partition, sibling, escapeDots(sibling)));
      }
    }
    if (findMarker(storage, partition, true).isPresent()) {
      throw new IllegalArgumentException(
          "Jobs would take the new partition %s for an incomplete directory; name it %s"
              .formatted(partition, escapeDots(partition)));
    }
  }

  private static String escapeDots(StoragePath partition) {
    String[] columnAndValue = partition.getName().split("=", 2);
    return columnAndValue[0] + "=" + columnAndValue[1].replace(".", "%2E");
  }

  /** Returns the part of an entry's name that shows it to be incomplete. */
  static Optional<String> findMarker(Storage storage, StoragePath path, boolean isDirectory)
      throws StorageException {
    Matcher marker = MARKER.matcher(path.getName());
    return marker.find() && !(isDirectory && isPartitionValue(storage, path, marker))
        ? Optional.of(marker.group())
        : Optional.empty();
  }

  public static boolean hasMarker(String name) {
    return MARKER.matcher(name).find();
  }

  /** Returns a partition's path as 0.3.0 spelled it, which escaped no dots of a marker. */
  public static String unescapeDots(String partitionPath) {
    return partitionPath.replace("%2E", ".");
  }

  /** Notes a path whose whole name an input spells out. */
  void addNamedPath(StoragePath path) {
    if (hasMarker(path.getName())) {
      namedPaths.add(path);
    }
  }

  /** Fails for an incomplete entry whose marker no input has spelled out. */
  void checkAllNamed() throws StorageException {
    for (Map.Entry<StoragePath, String> entry : messagesByPath.entrySet()) {
      if (!namedPaths.contains(entry.getKey())) {
        throw new StorageException(entry.getValue());
      }
    }
  }

  /**
   * A partition's text may end like a suffix, as in {@code metric=cpu.temp}. A date or a number
   * does not, and a directory beside the partition without the suffix may be a copy of that.
   */
  private static boolean isPartitionValue(Storage storage, StoragePath directory, Matcher marker)
      throws StorageException {
    String stem = directory.getName().substring(0, marker.start());
    return directory.isPartition()
        && !marker.group().equals(COPYING_SUFFIX)
        && !stem.matches("[^=]+=-?[0-9]([-0-9._ TZ]|%3A)*")
        && !storage.exists(directory.getParent().resolve(stem));
  }
}
