package dev.millrace.table.listing;

import dev.millrace.storage.FileStatus;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.LocatedStatus;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.manifest.InputManifest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps one name of each input file. */
final class DistinctFiles {
  private final FileSystem storage;
  private final Map<String, InputFile> filesByIdentity = new HashMap<>();
  private final Map<StoragePath, String> keysByDirectory = new HashMap<>();

  DistinctFiles(FileSystem storage) {
    this.storage = storage;
  }

  /** Of several names of one file, keeps the preferred one, or else the first in byte order. */
  void addFile(LocatedStatus entry, StoragePath canonicalPath) throws StorageException {
    FileStatus status = entry.status();
    StoragePath path = status.path();
    InputFile file =
        new InputFile(path, status.fileId(), status.length(), status.modificationTimeNanos());
    String identity = identifyFile(file, canonicalPath, entry.firstBlockId());
    InputFile previous = filesByIdentity.putIfAbsent(identity, file);
    if (previous != null) {
      int order = new SymbolicLinks(storage).compareNames(path, previous.path());
      if (order < 0 || (order == 0 && path.compareTo(previous.path()) < 0)) {
        filesByIdentity.put(identity, file);
      }
    }
    if (filesByIdentity.size() > InputManifest.MAX_FILE_COUNT) {
      throw InputManifest.createFileCountFailure();
    }
  }

  /** Returns the files in the order of their paths. */
  List<InputFile> listFiles() {
    return filesByIdentity.values().stream().sorted(Comparator.comparing(InputFile::path)).toList();
  }

  /**
   * Leaves out the authority, because one HDFS namespace can have several names and addresses. A
   * block or a local directory's key also replaces the path, which can be mounted twice. Each
   * snapshot has its own files.
   */
  private String identifyFile(InputFile file, StoragePath canonicalPath, String blockId)
      throws StorageException {
    String version = file.fileId() + " " + file.length() + " " + file.modificationTimeNanos() + " ";
    if (canonicalPath.isLocal()) {
      StoragePath directory = canonicalPath.getParent();
      if (!keysByDirectory.containsKey(directory)) {
        keysByDirectory.put(directory, storage.getDirectoryKey(directory));
      }
      return version + keysByDirectory.get(directory) + "/" + canonicalPath.getName();
    }
    if (file.path().isS3()) {
      return file.path().toString();
    }
    String path = file.path().path();
    int snapshotIndex = path.indexOf("/.snapshot/");
    String snapshotPath = snapshotIndex < 0 ? "" : path.substring(snapshotIndex);
    return version + (blockId.isEmpty() ? path : blockId + snapshotPath);
  }
}
