package dev.millrace.table.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.storage.ConcurrentCalls;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StagingNames;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.table.layout.BackfillSettings;
import dev.millrace.table.layout.StagingLayout;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The partitions that jobs are writing to one table, whichever cluster or command runs them.
 *
 * <p>A job creates its staging directory, announces its output in the table's root, lists the
 * announcements, and only then lists the partitions. Of two jobs, the later one therefore sees the
 * other's announcement or its committed output. An announcement counts while its staging directory
 * exists, without which its job cannot commit.
 *
 * <p>An announcement is the text in the names of the empty directories {@code
 * .millrace-backfill-UUID-INDEX-COUNT-TEXT}. No glob for files matches them, they need no DataNode,
 * and their permissions are irrelevant to other users. An incomplete one is ignored, because its
 * job has yet to list the others.
 */
public record Announcements(List<Announcement> entries) {
  public static final Announcements NONE = new Announcements(List.of());

  private static final String NAME_PREFIX = ".millrace-backfill-";
  private static final Pattern NAME =
      Pattern.compile(Pattern.quote(NAME_PREFIX) + "([0-9a-f-]{36})-(\\d{1,4})-(\\d{1,4})-(.+)");

  /** Keeps a name below 255 bytes. */
  private static final int MAX_CHUNK_LENGTH = 180;

  /** The settings that an announcement holds after its partition, in this order. */
  private static final List<String> SETTING_NAMES =
      List.of(
          BackfillSettings.FORMAT_SETTING,
          BackfillSettings.HEADER_SETTING,
          BackfillSettings.PARTITION_COLUMNS_SETTING);

  /** Exists in the staging directory of a job that may have an announcement. */
  private static final String STAGED_DIRECTORY_NAME = "backfill";

  private static final String EARLIER_FILE_PATH = STAGED_DIRECTORY_NAME + "/earlier";

  /** The output of one job, and those of its settings that decide the layout of its files. */
  public record Announcement(StagingLayout layout, Map<String, String> settings) {
    public StoragePath getOutput() {
      return layout.outputDirectory();
    }

    /** Returns the end of a message about a conflict with this job. */
    public String describeJob() {
      return ". Another job is writing %s; if that job has died, delete %s, but first move back any previous output from its swap/old or sealed/old"
          .formatted(getOutput(), layout.getRoot());
    }

    private List<String> formatNames() {
      String table = getOutput().getTableRoot().path();
      String text =
          Stream.concat(
                  Stream.of(getOutput().path().substring(table.length()).replaceFirst("^/", "")),
                  SETTING_NAMES.stream().map(name -> settings.getOrDefault(name, "")))
              .map(field -> URLEncoder.encode(field, UTF_8) + ",")
              .collect(Collectors.joining());
      int count = Math.ceilDiv(text.length(), MAX_CHUNK_LENGTH);
      List<String> names = new ArrayList<>();
      for (int index = 0; index < count; index++) {
        int start = index * MAX_CHUNK_LENGTH;
        String chunk = text.substring(start, Math.min(text.length(), start + MAX_CHUNK_LENGTH));
        names.add(NAME_PREFIX + layout.submissionId() + "-" + index + "-" + count + "-" + chunk);
      }
      return names;
    }
  }

  /** Returns the announcements in the table of {@code output} that count, and deletes the rest. */
  public static Announcements listAnnouncements(FileSystem storage, StoragePath output)
      throws StorageException {
    StoragePath table = output.getTableRoot();
    List<String> names = listNames(storage, table);
    Map<UUID, Announcement> activeById = new ConcurrentSkipListMap<>();
    ConcurrentCalls.runForEach(
        table,
        parseNames(table, names),
        announcement -> {
          if (OutputPathChecker.findExistence(storage, announcement.layout().getRoot())
              .orElse(true)) {
            activeById.put(announcement.layout().submissionId(), announcement);
          } else {
            deleteEntries(storage, table, announcement.formatNames());
          }
        });
    return new Announcements(
        activeById.values().stream().filter(other -> !other.getOutput().equals(output)).toList());
  }

  /**
   * Durably announces the job whose staging directory exists, and returns the other announcements.
   * {@link #readEarlier} returns the same.
   */
  static Announcements announceOutput(FileSystem storage, Announcement own)
      throws StorageException {
    StoragePath table = own.getOutput().getTableRoot();
    StoragePath stagingRoot = own.layout().getRoot();
    storage.createDirectory(stagingRoot.resolve(STAGED_DIRECTORY_NAME));
    storage.syncDirectory(stagingRoot);
    for (String name : own.formatNames()) {
      storage.createDirectory(table.resolve(name));
    }
    storage.syncDirectory(table);
    Announcements earlier = listAnnouncements(storage, own.getOutput());
    if (!earlier.entries.isEmpty()) {
      storage.publishInlineFile(
          stagingRoot.resolve(EARLIER_FILE_PATH),
          earlier.entries.stream()
              .flatMap(other -> other.formatNames().stream())
              .collect(Collectors.joining("\n"))
              .getBytes(UTF_8));
    }
    return earlier;
  }

  /**
   * Returns the announcements that a job saw after its own. Its tasks compare with only these, so
   * that a later job cannot fail it.
   */
  public static Announcements readEarlier(FileSystem storage, StoragePath stagingRoot)
      throws StorageException {
    try {
      String names =
          new String(storage.readInlineFile(stagingRoot.resolve(EARLIER_FILE_PATH)), UTF_8);
      return new Announcements(
          parseNames(stagingRoot.getParent().getTableRoot(), names.lines().toList()));
    } catch (PathNotFoundException _) {
      return NONE;
    }
  }

  /** Deletes any announcement of a job that can no longer commit, before its staging directory. */
  public static void deleteAnnouncement(FileSystem storage, StoragePath stagingRoot)
      throws StorageUnavailableException {
    try {
      if (storage.exists(stagingRoot.resolve(STAGED_DIRECTORY_NAME))) {
        StoragePath table = stagingRoot.getParent().getTableRoot();
        String prefix = NAME_PREFIX + StagingNames.parseSubmissionId(stagingRoot);
        deleteEntries(
            storage,
            table,
            listNames(storage, table).stream().filter(name -> name.startsWith(prefix)).toList());
      }
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException _) {
      // The job's user may not list the table. The next backfill deletes the announcement.
    }
  }

  static boolean isAnnouncement(FileStatus entry) {
    return entry.isDirectory() && NAME.matcher(entry.path().getName()).matches();
  }

  /** Returns the subdirectories of {@code directory} that are, or hold, an announced output. */
  Stream<StoragePath> streamPartitions(StoragePath directory) {
    return entries.stream()
        .flatMap(
            other ->
                Stream.iterate(other.getOutput(), StoragePath::isPartition, StoragePath::getParent))
        .filter(path -> path.getParent().equals(directory));
  }

  /** Returns an announcement whose output is {@code directory}, or lies below it. */
  Optional<Announcement> findAnnouncement(StoragePath directory) {
    return entries.stream().filter(other -> other.getOutput().startsWith(directory)).findFirst();
  }

  /** Returns the end of a message about a conflict with {@code directory}, which may be empty. */
  public String describeWriter(StoragePath directory) {
    return findAnnouncement(directory).map(Announcement::describeJob).orElse("");
  }

  private static List<String> listNames(FileSystem storage, StoragePath table)
      throws StorageException {
    try {
      return storage.listDirectory(table).stream().map(entry -> entry.path().getName()).toList();
    } catch (PathNotFoundException _) {
      return List.of();
    }
  }

  private static List<Announcement> parseNames(StoragePath table, List<String> names) {
    Map<String, Map<Integer, String>> chunksById = new TreeMap<>();
    List<Announcement> announcements = new ArrayList<>();
    for (String name : names) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches()) {
        Map<Integer, String> chunks =
            chunksById.computeIfAbsent(matcher.group(1), _ -> new TreeMap<>());
        chunks.put(Integer.valueOf(matcher.group(2)), matcher.group(4));
        if (chunks.size() == Integer.parseInt(matcher.group(3))) {
          try {
            announcements.add(parseText(table, matcher.group(1), String.join("", chunks.values())));
          } catch (IllegalArgumentException _) {
            // No job has created these names.
          }
        }
      }
    }
    return announcements;
  }

  private static Announcement parseText(StoragePath table, String id, String text) {
    List<String> fields =
        Arrays.stream(text.split(",", -1)).map(field -> URLDecoder.decode(field, UTF_8)).toList();
    Map<String, String> settings = new TreeMap<>();
    for (int index = 0; index < Math.min(SETTING_NAMES.size(), fields.size() - 1); index++) {
      settings.put(SETTING_NAMES.get(index), fields.get(index + 1));
    }
    return new Announcement(
        new StagingLayout(table.resolve(fields.getFirst()), UUID.fromString(id)), settings);
  }

  private static void deleteEntries(FileSystem storage, StoragePath table, List<String> names)
      throws StorageUnavailableException {
    try {
      for (String name : names) {
        storage.deleteRecursively(table.resolve(name));
      }
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException _) {
      // Another user owns it, in a sticky directory. It no longer counts.
    }
  }
}
