package dev.millrace.table.manifest;

import dev.millrace.storage.InputFile;
import dev.millrace.storage.LocatedStatus;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The pinned input of a job.
 *
 * @param files each once, in the unsigned byte order of their paths
 * @param skippedPaths entries left out because their names start with {@code _} or {@code .}
 * @param blocks block locations at submission, for the files that have any
 * @param prunedFileCount the files that are left out because the input's predicate excludes them
 * @param prunedBytes their total length
 */
public record InputManifest(
    List<InputFile> files,
    List<StoragePath> skippedPaths,
    Map<StoragePath, List<LocatedStatus.Block>> blocks,
    long prunedFileCount,
    long prunedBytes) {
  public static final int MAX_FILE_COUNT = 1_000_000;

  public InputManifest(
      List<InputFile> files,
      List<StoragePath> skippedPaths,
      Map<StoragePath, List<LocatedStatus.Block>> blocks) {
    this(files, skippedPaths, blocks, 0, 0);
  }

  /** Returns what was pruned, by the names that reports and the coordinator's log use. */
  public Map<String, Long> getFilterCounts() {
    return prunedFileCount == 0
        ? Map.of()
        : Map.of("prunedFiles", prunedFileCount, "prunedFileBytes", prunedBytes);
  }

  public static StorageException createFileCountFailure() {
    return new StorageException("The input has more than " + MAX_FILE_COUNT + " files");
  }

  public long getTotalBytes() {
    return files.stream().mapToLong(InputFile::length).sum();
  }

  /** Returns the parts of blocks that {@code split} covers, in reading order. */
  public List<LocatedStatus.Block> findBlocks(InputSplit split) {
    List<LocatedStatus.Block> parts = new ArrayList<>();
    for (InputSplit.Range range : split.ranges()) {
      List<LocatedStatus.Block> fileBlocks = blocks.getOrDefault(range.file().path(), List.of());
      long rangeEnd = range.offset() + range.length();
      for (int index = findBlockIndex(fileBlocks, range.offset());
          index < fileBlocks.size() && fileBlocks.get(index).offset() < rangeEnd;
          index++) {
        LocatedStatus.Block block = fileBlocks.get(index);
        long offset = Math.max(range.offset(), block.offset());
        parts.add(
            new LocatedStatus.Block(
                offset,
                Math.min(rangeEnd, block.offset() + block.length()) - offset,
                block.hosts()));
      }
    }
    return parts;
  }

  private static int findBlockIndex(List<LocatedStatus.Block> blocks, long offset) {
    int index =
        Collections.binarySearch(
            blocks,
            new LocatedStatus.Block(offset, 0, List.of()),
            Comparator.comparingLong(LocatedStatus.Block::offset));
    return index >= 0 ? index : Math.max(0, -index - 2);
  }
}
