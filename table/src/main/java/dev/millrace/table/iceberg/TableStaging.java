package dev.millrace.table.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.storage.ConcurrentCalls;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one run of a job below a table's data location. Committed files stay where their
 * attempts wrote them, so nothing is deleted without evidence that it is uncommitted.
 *
 * <pre>
 * millrace-RUN/_prepared          created once; without it, nothing is committed or deleted
 *              [stage-N/]attempts/
 *              _round-N           the winners' files
 *              _decision          put if absent: "abort", or "ROUND SNAPSHOT" before any request
 *              _fenced            an empty snapshot has overruled a decision to commit
 *              _bad-records/
 * </pre>
 */
record TableStaging(FileSystem storage, StoragePath root) {
  static final String ROOT_PREFIX = "millrace-";
  static final String BAD_RECORDS_NAME = "_bad-records";

  private static final String PREPARED_NAME = "_prepared";
  private static final String DECISION_NAME = "_decision";
  private static final String FENCED_NAME = "_fenced";
  private static final String ABORT = "abort";

  /** What the directory says about requests to the catalog. */
  sealed interface Decision {
    /** None was sent. */
    record Open() implements Decision {}

    /** None can succeed. */
    record Abort() implements Decision {}

    /** Some may have been sent. Their snapshot would descend from {@code snapshotId}. */
    record Commit(int round, @Nullable Long snapshotId) implements Decision {}

    /** The evidence was deleted, so none may be sent. */
    record Missing() implements Decision {}
  }

  /** Flat keys need no directories. */
  static void createDirectories(FileSystem storage, StoragePath directory) throws StorageException {
    if (!directory.isS3()) {
      storage.createDirectories(directory);
    }
  }

  String getRunId() {
    return root.getName().substring(ROOT_PREFIX.length());
  }

  void markPrepared() throws StorageException {
    publishIfAbsent(root.resolve(PREPARED_NAME), "");
  }

  void markFenced() throws StorageException {
    publishIfAbsent(root.resolve(FENCED_NAME), "");
  }

  /** Each line that describes a file starts with its path below the root, and a tab. */
  void writeRound(int round, String content) throws StorageException {
    publishIfAbsent(root.resolve("_round-" + round), content);
  }

  String readRound(int round) throws StorageException {
    return new String(storage.readFile(root.resolve("_round-" + round)), UTF_8);
  }

  Decision readDecision() throws StorageException {
    Optional<String> text = readIfPresent(DECISION_NAME);
    boolean isFenced = text.isPresent() && storage.findFile(root.resolve(FENCED_NAME)).isPresent();
    // Last, because a deletion removes this first, and a new decision could follow it.
    if (storage.findFile(root.resolve(PREPARED_NAME)).isEmpty()) {
      return new Decision.Missing();
    }
    if (text.isEmpty()) {
      return new Decision.Open();
    }
    if (isFenced || text.get().equals(ABORT)) {
      return new Decision.Abort();
    }
    String[] words = text.get().split(" ", 2);
    return new Decision.Commit(
        Integer.parseInt(words[0]), words[1].equals("null") ? null : Long.valueOf(words[1]));
  }

  /** Returns the first decision that any leader has proposed. */
  Decision proposeDecision(Decision proposal) throws StorageException {
    Decision decision = readDecision();
    if (!(decision instanceof Decision.Open)) {
      return decision;
    }
    publishIfAbsent(
        root.resolve(DECISION_NAME),
        proposal instanceof Decision.Commit(int round, Long snapshotId)
            ? round + " " + snapshotId
            : ABORT);
    return readDecision();
  }

  /** Deletes all but the files that were or may yet be committed, and their skipped records. */
  void deleteUncommittedFiles() throws StorageException {
    Decision decision = proposeDecision(new Decision.Abort());
    if (decision instanceof Decision.Missing) {
      return;
    }

    Set<StoragePath> kept = new HashSet<>();
    if (decision instanceof Decision.Commit(int round, _)) {
      Optional<String> files = readIfPresent("_round-" + round);
      if (files.isEmpty()) {
        return; // Another clean-up has finished meanwhile.
      }
      files
          .get()
          .lines()
          .filter(line -> line.contains("\t"))
          .forEach(line -> kept.add(root.resolve(line.substring(0, line.indexOf('\t')))));
      if (root.isS3() || storage.exists(root.resolve(BAD_RECORDS_NAME))) {
        kept.add(root.resolve(BAD_RECORDS_NAME));
      }
    }
    deleteOthers(root, kept);
    storage.deleteFile(root.resolve(PREPARED_NAME));
    for (FileStatus entry : listIfPresent(root)) {
      if (isMarker(entry)) {
        storage.deleteFile(entry.path());
      }
    }
    if (kept.isEmpty()) {
      storage.deleteRecursively(root);
    }
  }

  /**
   * Decides by names alone, so that an incomplete listing cannot make a directory look obsolete.
   */
  private void deleteOthers(StoragePath directory, Set<StoragePath> kept) throws StorageException {
    List<StoragePath> obsolete = new ArrayList<>();
    for (FileStatus entry : listIfPresent(directory)) {
      if (isMarker(entry) || kept.contains(entry.path())) {
        continue;
      }
      if (entry.isDirectory() && kept.stream().anyMatch(path -> path.startsWith(entry.path()))) {
        deleteOthers(entry.path(), kept);
      } else {
        obsolete.add(entry.path());
      }
    }
    ConcurrentCalls.runForEach(directory, obsolete, storage::deleteRecursively);
  }

  private boolean isMarker(FileStatus entry) {
    return entry.path().getParent().equals(root) && entry.isHidden() && !entry.isDirectory();
  }

  private List<FileStatus> listIfPresent(StoragePath directory) throws StorageException {
    try {
      return storage.listDirectory(directory);
    } catch (PathNotFoundException _) {
      return List.of();
    }
  }

  private Optional<String> readIfPresent(String name) throws StorageException {
    try {
      return Optional.of(new String(storage.readFile(root.resolve(name)), UTF_8));
    } catch (PathNotFoundException _) {
      return Optional.empty();
    }
  }

  void publishIfAbsent(StoragePath file, String content) throws StorageException {
    try {
      storage.publishFile(file, content.getBytes(UTF_8));
    } catch (PathExistsException _) {
      // An earlier try, or another leader, has written it.
    }
  }
}
