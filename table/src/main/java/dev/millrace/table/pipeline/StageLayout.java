package dev.millrace.table.pipeline;

import dev.millrace.storage.ConcurrentCalls;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.LocatedStatus;
import dev.millrace.storage.ObjectStore;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.commit.OutputListing;
import dev.millrace.table.manifest.InputManifest;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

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

  /**
   * Starts the name of a file that stands for a stage's directory where files cannot move. Each of
   * its lines is {@code records/part-N/NAME}, and NAME is in the {@code attempts} beside it.
   */
  public static final String INDEX_PREFIX = "index-";

  /** The setting of a left join that names the stage which has mapped its left source. */
  public static final String LEFT_STAGE = "stage.left-stage";

  private static final String LEFT_SPLIT_COUNT = "stage.left-split-count";
  private static final String LOOKUP_PREFIX = "stage.lookup-files.";

  /** Part names have no fixed width, so their byte order has part-100000 before part-10001. */
  private static final Comparator<String> PARTITION_ORDER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  /**
   * The result files of a stage. A map-only stage without input has none.
   *
   * @param digest their {@link OutputListing#computeDigest} when the stage finished
   */
  public record Result(StoragePath stageDirectory, int fileCount, String digest) {
    /** Pins the files of a stage that has just finished. */
    public static Result pinResult(ObjectStore storage, StoragePath stageDirectory, int fileCount)
        throws StorageException {
      var result = new Result(stageDirectory, fileCount, "");
      return fileCount == 0
          ? result
          : new Result(stageDirectory, fileCount, result.listFiles(storage).computeDigest());
    }

    /**
     * Lists the files in the order of their partitions, and fails unless they are the pinned ones.
     */
    public InputManifest pinFiles(ObjectStore storage) throws StorageException {
      if (fileCount == 0) {
        return new InputManifest(List.of(), List.of(), Map.of());
      }
      OutputListing listing = listFiles(storage);
      if (!listing.computeDigest().equals(digest)) {
        throw createChangeError();
      }
      Map<String, InputFile> files = new TreeMap<>(PARTITION_ORDER);
      Map<StoragePath, List<LocatedStatus.Block>> blocks = new HashMap<>();
      listing
          .files()
          .forEach(
              (name, entry) -> {
                FileStatus file = entry.status();
                files.put(
                    name,
                    new InputFile(
                        file.path(), file.fileId(), file.length(), file.modificationTimeNanos()));
                blocks.put(file.path(), entry.blocks());
              });
      return new InputManifest(List.copyOf(files.values()), List.of(), blocks);
    }

    private OutputListing listFiles(ObjectStore storage) throws StorageException {
      try {
        OutputListing listing =
            stageDirectory.getParent().getName().startsWith(INDEX_PREFIX)
                ? listIndexedFiles(storage, stageDirectory.getParent())
                : OutputListing.listOutput(storage, stageDirectory.resolve(RECORD_DIRECTORY));
        if (listing.files().size() != fileCount) {
          throw createChangeError();
        }
        return listing;
      } catch (PathNotFoundException _) { // A task would take it for an outage.
        throw createChangeError();
      }
    }

    private static OutputListing listIndexedFiles(ObjectStore storage, StoragePath index)
        throws StorageException {
      OutputListing attempts = OutputListing.listOutput(storage, index.resolve("../attempts"));
      var files = new TreeMap<String, LocatedStatus>();
      for (String line :
          new String(storage.readFile(index), StandardCharsets.UTF_8).lines().toList()) {
        String[] names = line.split("/", 3);
        files.compute(names[1], (_, _) -> attempts.files().get(names[2]));
      }
      return new OutputListing(files, new TreeMap<>());
    }

    private StorageException createChangeError() {
      return new StorageException(
          "One of the %d result files in %s was changed or lost after its stage had finished"
              .formatted(fileCount, stageDirectory.resolve(RECORD_DIRECTORY)));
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
    settings.put(
        LOOKUP_PREFIX + stageName,
        result.fileCount() + " " + result.digest() + " " + result.stageDirectory());
  }

  public static Optional<Result> findLookup(Map<String, String> settings, String stageName) {
    return Optional.ofNullable(settings.get(LOOKUP_PREFIX + stageName))
        .map(text -> text.split(" ", 3))
        .map(
            parts -> new Result(StoragePath.parse(parts[2]), Integer.parseInt(parts[0]), parts[1]));
  }

  public static StorageException createDamageError(String stageName) {
    return new StorageException(
        "A file of stage " + stageName + " was changed or lost after that stage had finished");
  }

  /**
   * Durably moves the content of {@code rows} to {@code prefix} in {@code output}. It may be
   * repeated, so the caller verifies the result.
   */
  public static void moveRows(
      FileSystem storage, StoragePath rows, StoragePath output, String prefix)
      throws StorageException {
    List<FileStatus> sources =
        prefix.isEmpty() ? storage.listDirectory(rows) : storage.findStatus(rows).stream().toList();
    ConcurrentCalls.runForEach(
        output,
        sources,
        source -> {
          StoragePath target = output.resolve(prefix.isEmpty() ? source.path().getName() : prefix);
          try {
            if (source.isDirectory()) {
              storage.publishIfAbsent(source.path(), target);
            } else {
              // publishIfAbsent uses link(2), which Linux denies for another user's file.
              storage.moveFile(source.path(), target);
            }
          } catch (PathNotFoundException | PathExistsException _) {
            // An earlier try, or another leader, has moved it.
          }
        });
    storage.syncDirectory(output);
  }
}
